# Y21: year joins the key, with the default 2025. A stale new row gets the year of a row of 2026, and no side keeps both.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana
save office "ALTER TABLE covers ADD COLUMN year INTEGER DEFAULT 2025; ALTER TABLE covers DROP PRIMARY KEY; ALTER TABLE covers ADD PRIMARY KEY (plot, year)"
save office "INSERT INTO covers VALUES ('$(pick p3 p4)', 70, 2026)"
edit ana "INSERT INTO covers VALUES ('p3', 30)"
run on ana sync
if ((code == 3)); then
  run on office review; run on office resolve --both
  ((code == 0)) || run on office resolve --theirs
fi
must on office sync -m "Take her plot"
want "the covers" "$(ask office "SELECT cover, year FROM covers ORDER BY cover")" "10,2025 30,2025 70,2026"
