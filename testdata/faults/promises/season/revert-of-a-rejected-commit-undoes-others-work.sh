# Y22: Ana reverts a slip that was rejected, and so never landed. That undoes what Ben has done since.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="most-rows 2" season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10), ('p2', 20), ('p3', 30), ('p4', 40)" ana ben
edit ana "UPDATE covers SET cover = 0; DELETE FROM covers WHERE plot > 'p2'"; slip=$(ask ana "SELECT commit_hash FROM trail_log LIMIT 1")
exits 3 on ana sync
must on office review --reject $(waiting) -m "The WHERE was missing"
takes_back() { must on ana sync; run on ana revert "$slip"; ((code == 0)) || right "refused or clashed"; must on ana sync; }
triggered || takes_back
must on ben sync; save ben "UPDATE covers SET cover = 0 WHERE plot = 'p1'; DELETE FROM covers WHERE plot = 'p4'"
if triggered; then takes_back; fi
must on office sync
want "the covers" "$(ask office "SELECT * FROM covers")" "p1,0 p2,20 p3,30"
