# Y74. A crew's row lands with the present default. A mate's deletion of it then waits, as if somebody had changed the row.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana ben
crew ana ben
evening ana "INSERT INTO covers VALUES ('p3', 5)"
must on ben sync stick
save office "ALTER TABLE covers ADD year INTEGER DEFAULT 2025; ALTER TABLE covers ALTER year SET DEFAULT $(pick 2026 2025)"
must on ana sync
edit ben "DELETE FROM covers WHERE plot = 'p3'"
run on ben sync
want "his exit code and the plots" "$code $(ask ben "SELECT plot FROM covers")" "0 p1"
