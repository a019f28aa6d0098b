# Y65. The office copies and clears a season before it has Ana's row, which has landed. That row passes to the new season, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10)" ana
save ana "INSERT INTO covers VALUES ('p3', 5)"
triggered || must on office sync
edit office "ALTER TABLE covers RENAME TO covers_2025; $COVERS; INSERT INTO covers SELECT * FROM covers_2025; UPDATE covers SET cover = 0"
run on office sync
if ((code == 3)); then
  exits 3 on office review
  run on office conflicts
  must on office resolve --theirs
  must on office sql "INSERT INTO covers_2025 SELECT * FROM covers WHERE plot = 'p3'; UPDATE covers SET cover = 0"
  must on office sync -m "Her row is of 2025"
fi
want "2025" "$(ask office "SELECT * FROM covers_2025")" "p1,10 p3,5"
want "2026" "$(ask office "SELECT * FROM covers")" "p1,0 p3,0"
