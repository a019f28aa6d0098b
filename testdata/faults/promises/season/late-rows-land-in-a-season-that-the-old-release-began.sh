# Y15 with a new season that 0.5.0 committed, whose table took the ID of the old one. Right: after the upgrade, work for the old season does not land in it.
# In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
COVERS="CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER)"
season_survey "$COVERS; INSERT INTO covers VALUES ('p1', 10), ('p2', NULL)" ana
save office "ALTER TABLE covers RENAME TO covers_2025; $COVERS; INSERT INTO covers (plot) SELECT plot FROM covers_2025"
T=$NEW
must on office sync
edit ana "UPDATE covers SET cover = 40 WHERE plot = 'p2'; INSERT INTO covers VALUES ('p3', 5)"
run on ana sync; ((code != 3)) || right "it waits"
must on office sync
want "2025" "$(ask office "SELECT * FROM covers_2025")" "p1,10 p2,40 p3,5"
