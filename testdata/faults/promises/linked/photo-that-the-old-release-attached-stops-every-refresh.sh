# T88. J21 with a photo that 0.5.0 attached, which left no receipt. The upgrade doesn't end that, and no sync refreshes the file.
# In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
start "CREATE TABLE nests (id INTEGER PRIMARY KEY, eggs INTEGER, photo FILE); INSERT INTO nests VALUES (1, 1, NULL), (2, 2, NULL)" ben
must on office link "$W/f.sqlite"
echo pixels >nest.jpg
lite f.sqlite "UPDATE nests SET photo = 'nest.jpg' WHERE id = 1"
must on office import --all "$W/f.sqlite"; must on office sync -m "A photo"
T=$NEW
save ben "UPDATE nests SET eggs = 7 WHERE id = 2"
run on office sync
want "Ben's count in the file" "$(holds f.sqlite "SELECT eggs FROM nests WHERE id = 2")" 7
