# Y73. No row has the year 2025 any more. Two late rows wait, and each gets the year of the side that the curator takes.
# In the control the table has no key.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT $(pick 'PRIMARY KEY' ''), cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana
edit ana "INSERT INTO covers VALUES ('p3', 5), ('p4', 6)"
save office "ALTER TABLE covers ADD year INTEGER DEFAULT 2025"
save office "UPDATE covers SET year = 2026; ALTER TABLE covers ALTER year SET DEFAULT 2026"
run on ana sync
want "her sync's exit code" "$code" 3
exits 3 on office review
run on office conflicts
must on office resolve --theirs --where "theirs LIKE '%p3%'"
must on office resolve --ours
must on office sync -m "One row of each year"
must on ana sync
want "the covers" "$(ask ana "SELECT * FROM covers ORDER BY plot")" "p1,10,2026 p3,5,2025 p4,6,2026"
