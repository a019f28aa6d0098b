# Z32. The office machine merges Ana's large sync quickly, but Ben pushes a costly CHECK just before that lands. The queue waits for the
# next round, which takes hours. Right: Carla gets up to date, and her side branch is saved. In the control that CHECK is cheap.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
check() { echo "ALTER TABLE t ADD CONSTRAINT costly CHECK (length(replace(hex(zeroblob($1 + n % 2)), '0', '1')) > 0)"; }
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE notes (id INTEGER PRIMARY KEY)" ana ben carla; apart office
save ben "$(check 5000000)" # only so that Ana's work is left in the queue
edit ana "$(series 1 120000) INSERT INTO t SELECT i, i FROM s"
begin ana sync; within 60 grep -q ^saved ana.said || broke "not saved"; stop $pid
edit ben "ALTER TABLE t DROP CONSTRAINT costly"; must on ben push
edit ben "$(check "$(pick 5000000 5)")"
rule office-link hold '^PUT .*/manifest'
begin office sync --watch --land; within 60 test -e office-link.caught || broke "the office makes no swap"
sleep 3; must on ben push
lift office-link; sleep 8
edit carla "INSERT INTO notes VALUES (1)"
run on carla sync --timeout 120s
grep -qx 'up to date' <<<"$said" || wrong "Carla is not up to date after two minutes"
must on carla switch -c north
edit carla "INSERT INTO notes VALUES (2)"
run on carla sync --timeout 60s
want "the exit code for her side branch" "$code" 0
