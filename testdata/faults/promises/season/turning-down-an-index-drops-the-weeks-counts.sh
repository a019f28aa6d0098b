# Y28: a member makes an index. The conflict row speaks only of the definition, and ours drops all her counts, unnamed.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (species TEXT PRIMARY KEY, n COUNTER); CREATE TABLE sites (code TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 10)" ana
edit ana "UPDATE counts SET n = n + 5; INSERT INTO counts VALUES ('midge', 7)"
clash ana "CREATE INDEX by_n ON $(pick counts sites) (n)"
exits 3 on office review $(waiting)
run on office conflicts; shown=$(ask office "SELECT theirs FROM trail_conflicts")
run on office resolve --ours
! grep -qE 'rows? of counts|changes to counts|midge' <<<"$shown $said" || right "the rows are spoken of"
must on office sync -m "No index"
want "the counts" "$(ask office "SELECT * FROM counts")" "mayfly,15 midge,7"
