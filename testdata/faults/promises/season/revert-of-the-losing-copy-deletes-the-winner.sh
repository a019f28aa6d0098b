# Y35: two people enter one count, the merge asks, and the curator keeps that of Ben. Ana reverts her copy, and his row goes.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (species TEXT PRIMARY KEY, n COUNTER)" ana ben
save ben "INSERT INTO counts VALUES ('heron', 2)"
edit ana "INSERT INTO counts VALUES ('heron', 2)"; hers=$(ask ana "SELECT commit_hash FROM trail_log LIMIT 1"); exits 3 on ana sync
if triggered; then exits 3 on office review; must on office resolve --ours; else must on office review --reject $(waiting) -m Twice; fi
must on office sync -m "Ben has entered that sheet"
must on ana sync
run on ana revert "$hers"; ((code != 3)) || right "it asks"
must on ana sync; must on office sync
want "the counts" "$(ask office "SELECT * FROM counts")" heron,2
