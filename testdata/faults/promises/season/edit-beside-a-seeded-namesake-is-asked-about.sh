# Y15. A table is renamed, and one that was seeded from it takes its old name. Nothing says which a stale edit is for, so it waits.
# In the control the copy is whole and the original is dropped, so the edit lands in the copy.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10), ('p2', 20)" ana
save office "ALTER TABLE covers RENAME TO kept; $COVERS; INSERT INTO covers SELECT plot, $(pick 0 cover) FROM kept"
if ! triggered; then
  save office "DROP TABLE kept"
  save ana "UPDATE covers SET cover = 40 WHERE plot = 'p2'"
  want "the covers" "$(ask ana "SELECT cover FROM covers")" "10 40"
  exit
fi
edit ana "UPDATE covers SET cover = 40 WHERE plot = 'p2'"
run on ana sync
want "her sync's exit code" "$code" 3
exits 3 on office review
run on office conflicts
run on office resolve --theirs
want "the exit code of an answer that would drop the copy" "$code" 1
must on office resolve --ours
must on office sync -m "Her count is for the table that was kept"
want "the kept table" "$(ask office "SELECT cover FROM kept")" "10 40"
want "the copy" "$(ask office "SELECT cover FROM covers")" "0 0"
