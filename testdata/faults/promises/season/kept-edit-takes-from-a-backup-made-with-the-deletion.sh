# Y141. The office archives a plot. Its next commit makes a full backup, and deletes that plot. Keeping a stale edit deletes the backup's row.
# Right: the backup stays whole, and the archive loses the row or the conflict shows it there. The control has no backup.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO covers VALUES ('p1', 10), ('p2', 20)" ana
save office "CREATE TABLE archive AS SELECT * FROM covers WHERE plot = 'p1'"
save office "$(pick "CREATE TABLE backup AS SELECT * FROM covers;" "") DELETE FROM covers WHERE plot = 'p1'"
clash ana "UPDATE covers SET n = 11 WHERE plot = 'p1'"
must on office sync; exits 3 on office review
shown=$(on office conflicts); echo "$shown"
must on office resolve --theirs; must on office sync -m "The plot stays"
want "the plots" "$(ask office "SELECT n FROM covers ORDER BY plot")" "11 20"
! triggered || want "the backup" "$(ask office "SELECT n FROM backup ORDER BY plot")" "10 20"
triggered && grep -qw archive <<<"$shown" || want "the archive's rows" "$(ask office "SELECT count(*) FROM archive")" 0
