# Y40: a curator accepts work while its author withdraws it. None of it lands, nobody is asked, and she is told that it was accepted.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, herons COUNTER); INSERT INTO sites VALUES ('weir', 10)" ana
edit ana "UPDATE sites SET herons = herons + 5"; hers=$(ask ana "SELECT commit_hash FROM trail_log LIMIT 1"); exits 3 on ana sync
must on office review --accept $(waiting)
if triggered; then must on ana revert "$hers"; must on ana sync; fi
run on office sync; ((code != 3)) || right "it waits"
run on ana sync
grep -q "accepted the work" <<<"$said" && ! grep -qi withdr <<<"$said" || right "she is not misled"
want "the herons" "$(ask ana "SELECT herons FROM sites")" 15
