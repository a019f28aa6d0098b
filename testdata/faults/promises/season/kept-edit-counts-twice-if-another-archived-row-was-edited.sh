# Y95. Rows are archived, another row gets a remark, and all are deleted. Keeping a stale edit leaves its row in both tables. The control has no remark.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER, remark TEXT); INSERT INTO covers VALUES ('p1', 10, NULL), ('p2', 20, NULL)" ana
save office "CREATE TABLE archive AS SELECT * FROM covers"
! triggered || save office "UPDATE covers SET remark = 'wet' WHERE plot = 'p2'"
save office "DELETE FROM covers"
clash ana "UPDATE covers SET cover = 11 WHERE plot = 'p1'"
must on office sync; exits 3 on office review; run on office resolve --theirs; must on office sync -m "The plot stays"
want "p1 in both tables" "$(ask office "SELECT cover FROM (SELECT * FROM covers UNION ALL SELECT * FROM archive) WHERE plot = 'p1'")" 11
