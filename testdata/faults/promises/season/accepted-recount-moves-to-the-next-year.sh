# Y20: year joins the key, and its default moves on. A plain recount of 2025 then waits, and theirs moves it to 2026, over the row there.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana
save office "ALTER TABLE covers ADD COLUMN year INTEGER DEFAULT 2025; ALTER TABLE covers DROP PRIMARY KEY; ALTER TABLE covers ADD PRIMARY KEY (plot, year)"
if triggered; then save office "ALTER TABLE covers ALTER COLUMN year SET DEFAULT 2026"; fi
save office "INSERT INTO covers VALUES ('p1', 70, 2026)"
edit ana "UPDATE covers SET cover = 12"
run on ana sync
if ((code == 3)); then run on office review; run on office resolve --theirs; fi
must on office sync -m "Take her recount"
want "the covers" "$(ask office "SELECT * FROM covers")" "p1,12,2025 p1,70,2026"
