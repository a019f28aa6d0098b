# Y30: Ana and then Cy add to a count, and the curator takes the number that Ben typed. Only Cy is told.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, herons COUNTER); INSERT INTO sites VALUES ('weir', 10)" ana ben cy
save ana "UPDATE sites SET herons = herons + 20"
if triggered; then must on cy sync; save cy "UPDATE sites SET herons = herons + 1"; fi
clash ben "UPDATE sites SET herons = 9"
exits 3 on office review; must on office resolve --theirs; must on office sync -m "Take Ben's"
run on ana sync
given "the herons" "$(ask ana "SELECT herons FROM sites")" 9
grep -q "^decided" <<<"$said" || wrong "her 20 herons are gone, and she is not told"
