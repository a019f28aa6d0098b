# I35: Ana's merge would take half an hour, and her laptop stays open. So does the office machine, which was landing before she came.
# Right: Carla gets up to date, and Ana's work is saved. In the control the CHECK is cheap.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE notes (id INTEGER PRIMARY KEY)" ana ben carla
save ben "$(series 1 20000) INSERT INTO t SELECT i, i FROM s"
edit ana "ALTER TABLE t ADD CONSTRAINT costly CHECK (length(replace(hex(zeroblob($(pick 5000000 5) + n % 2)), '0', '1')) > 0)"
begin office sync --watch --land; within 20 grep -q 'up to date' office.said || broke "the office machine has not started"
begin ana sync; within 20 grep -q ^saved ana.said || broke "not saved"
edit carla "INSERT INTO notes VALUES (1)"
run capped 120 carla sync
((code == 0)) || wrong "Carla's sync exited $code"
want "Ben's rows on Carla's laptop" "$(ask carla "SELECT count(*) FROM t")" 20000
want "syncs that wait" "$(ask carla "SELECT count(*) FROM trail_branches WHERE name LIKE 'origin/review/%'")" "$(pick 1 0)"
