# Y38: Ana withdraws a slip, and runs it again with its WHERE. The curator has rejected the slip, and the new commit is lost too.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="most-rows 2" season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10), ('p2', 20), ('p3', 30)" ana
edit ana "UPDATE covers SET cover = 55"; slip=$(ask ana "SELECT commit_hash FROM trail_log LIMIT 1")
exits 3 on ana sync
must on office review --reject $(waiting) -m "The WHERE was missing"
if triggered; then must on ana revert "$slip"; fi
edit ana "UPDATE covers SET cover = 55 WHERE plot = 'p1'"
run on ana sync; ((code != 3)) || right "it waits"
must on office sync
want "the covers" "$(ask office "SELECT * FROM covers")" "p1,55 p2,20 p3,30"
