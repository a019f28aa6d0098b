# Y34: Ben counts 15 and types it, and the curator takes that over the equal sum of Ana. Her revert then takes 5 from his count.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, herons COUNTER); INSERT INTO sites VALUES ('weir', 10)" ana ben
edit ana "UPDATE sites SET herons = herons + 5"; hers=$(ask ana "SELECT commit_hash FROM trail_log LIMIT 1"); must on ana sync
clash ben "UPDATE sites SET herons = $(pick 15 16)"
exits 3 on office review; must on office resolve --theirs; must on office sync -m "Take Ben's"
must on ana sync
run on ana revert "$hers"; ((code != 3)) || right "it asks"
want "the herons" "$(ask ana "SELECT herons FROM sites")" "$(pick 15 16)"
