# Y93. After a backup, the table is emptied by a slip, which is reverted. Keeping a stale edit of a row that was deleted later deletes it from the backup. The control has no slip.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10), ('p2', 20), ('p3', 30)" ana
save office "CREATE TABLE backup AS SELECT * FROM covers"
if triggered; then save office "DELETE FROM covers"; must on office revert HEAD; fi
save office "DELETE FROM covers WHERE plot = 'p2'"
clash ana "UPDATE covers SET cover = 21 WHERE plot = 'p2'"
must on office sync; exits 3 on office review; run on office resolve --theirs; must on office sync -m "The plot stays"
want "the backup" "$(ask office "SELECT * FROM backup ORDER BY 1")" "p1,10 p2,20 p3,30"
