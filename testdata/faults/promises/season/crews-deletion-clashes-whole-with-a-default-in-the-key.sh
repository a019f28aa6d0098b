# Y75. A crew's row lands with the present default in its key. A mate's deletion of it then makes the whole table clash.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana ben
crew ana ben
evening ana "INSERT INTO covers VALUES ('p3', 5)"
must on ben sync stick
save office "ALTER TABLE covers ADD year INTEGER DEFAULT 2025; ALTER TABLE covers ALTER year SET DEFAULT $(pick 2026 2025);
  ALTER TABLE covers DROP PRIMARY KEY; ALTER TABLE covers ADD PRIMARY KEY (plot, year)"
must on ana sync
edit ben "DELETE FROM covers WHERE plot = 'p3'; INSERT INTO covers VALUES ('p4', 6)"
run on ben sync
want "his exit code and the covers" "$code $(ask ben "SELECT plot, cover FROM covers")" "0 p1,10 p4,6"
