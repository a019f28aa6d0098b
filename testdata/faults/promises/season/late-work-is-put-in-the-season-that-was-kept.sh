# Y65. Late work waits beside a season that was copied and cleared. The curator puts it in last season's table, as docs/keys.md says.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10); CREATE TABLE notes (note TEXT)" ana
save office "ALTER TABLE covers RENAME TO covers_2025; $COVERS; INSERT INTO covers SELECT plot, $(pick cover 0) FROM covers_2025"
save office "UPDATE covers SET cover = 1"
edit ana "INSERT INTO covers VALUES ('p3', 5); INSERT INTO notes VALUES ('rain')"
run on ana sync
want "her sync's exit code" "$code" 3
exits 3 on office review
run on office conflicts
must on office resolve --ours
if triggered; then
  must on office sql "INSERT INTO covers_2025 SELECT * FROM covers WHERE plot = 'p3'; DELETE FROM covers WHERE plot = 'p3'"
fi
must on office sync -m "Her row is of 2025"
must on ana sync
want "2025" "$(ask ana "SELECT * FROM covers_2025")" "p1,10 p3,5"
want "2026" "$(ask ana "SELECT * FROM covers")" "p1,1"
want "her note" "$(ask office "SELECT * FROM notes")" rain
