# T67. A curator's merge of a member's side branch is open at the upgrade. It is made again without the question about her edit of a frozen row.
# Right: that is asked, so ours keeps the row. In the control the merge begins after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO visits VALUES (1, 'open'), (2, 'approved')" ana
rules frozen "visits WHERE id = 2"
must on ana sync; must on ana switch -c north; save ana "UPDATE visits SET note = 'ana'"
save office "UPDATE visits SET note = 'office' WHERE id = 1"
triggered || new
exits 3 on office merge origin/north
new
run on office conflicts
must on office resolve --ours; must on office sync -m north
want "the notes" "$(ask office "SELECT note FROM visits")" "office approved"
