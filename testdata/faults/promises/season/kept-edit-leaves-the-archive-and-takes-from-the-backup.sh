# Y120. The office makes a backup, and later archives the season. Keeping a stale edit deletes the backup's row, and leaves the archive's. The control has no backup.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, n COUNTER, remark TEXT); INSERT INTO covers VALUES ('p1', 10, 'a'), ('p2', 20, 'b')" ana
! triggered || save office "CREATE TABLE backup AS SELECT * FROM covers"
save office "UPDATE covers SET remark = 'c' WHERE plot = 'p2'"
save office "CREATE TABLE covers_2025 AS SELECT * FROM covers; DELETE FROM covers"
clash ana "UPDATE covers SET n = n + 1 WHERE plot = 'p1'"
must on office sync; exits 3 on office review; run on office resolve --theirs; must on office sync -m "The plot stays"
want "the sum of both seasons" "$(ask office "SELECT sum(n) FROM (SELECT n FROM covers UNION ALL SELECT n FROM covers_2025)")" 31
! triggered || want "the backup's rows" "$(ask office "SELECT count(*) FROM backup")" 2
