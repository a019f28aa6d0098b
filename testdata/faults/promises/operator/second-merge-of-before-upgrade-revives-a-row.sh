# T68. Once before-upgrade is merged, branch -d still says to merge it first. That brings back a row which Ben has deleted meanwhile.
# In the control it is not merged again.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO visits VALUES (1, NULL)" ben
save ben "UPDATE visits SET note = 'ben'"; edit office "UPDATE visits SET note = 'office'"
exits 3 on office pull; must on office sql "INSERT INTO visits VALUES (8, 'by hand')"
new
must on office resolve --ours; must on office commit -m merged
must on office merge before-upgrade; must on office sync
must on ben sync; save ben "DELETE FROM visits WHERE id = 8"; must on office sync
run on office branch -d before-upgrade
if triggered && refused merge; then run on office merge before-upgrade; ((code != 3)) || right "it asks"; fi
want "the visits" "$(ask office "SELECT id FROM visits")" 1
