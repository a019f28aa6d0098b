# R6. `most-rows` holds Ana's deletion of all counts, and her laptop is closed before it hears of that. She enters them again under new
# keys. Right: no count is there twice. Control: she enters other counts.
. "$(dirname "$0")/../lib.sh"
fill() { echo "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 10) INSERT INTO counts SELECT i + $1, '$2 ' || i FROM s"; }
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, what TEXT); $(fill 0 find)" ana
set_rules curators office@example.org most-rows 2
edit ana "DELETE FROM counts"; cp -a ana closed; exits 3 on ana sync; rm -rf ana; mv closed ana
if triggered; then what=find; else what=other; fi
edit ana "$(fill 100 $what)"; step ana sync; step office sync
want "counts that are there twice" "$(ask office "SELECT count(*) - count(DISTINCT what) FROM counts")" 0
