# R6. Ana enters the counts 1 to 10 again behind three new ones, so that none is deleted and three are inserted. `most-rows` holds her
# overwrites. Right: no count is there twice. Control: the new ones come last.
. "$(dirname "$0")/../lib.sh"
fill() { echo "WITH RECURSIVE s(i) AS (SELECT $1 UNION ALL SELECT i + 1 FROM s WHERE i < $2) INSERT INTO counts SELECT i + $3, 'find ' || i FROM s"; }
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, what TEXT); $(fill 1 10 0)" ana
set_rules curators office@example.org most-rows 2
if triggered; then again=$(fill -2 10 3); else again=$(fill 1 13 0); fi
edit ana "DELETE FROM counts; $again"; step ana sync; step office sync
want "counts that are there twice" "$(ask office "SELECT count(*) - count(DISTINCT what) FROM counts")" 0
