#!/usr/bin/env bash
# P5, P70. Ben attaches a photo while a merge is open, and its file goes missing from his laptop before the commit.
# Right: `verify` exits 1, and his sync exits 7. Control: he commits the merge before he attaches the photo.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ben
save carla "CREATE TABLE photos (id INTEGER PRIMARY KEY, photo FILE)"; must on ben sync
save carla "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET n = 14 WHERE id = 1"; exits 3 on ben pull; must on ben resolve --theirs
triggered || must on ben commit -m merge
echo weir >weir.jpg; must on ben sql "INSERT INTO photos VALUES (1, attach('$W/weir.jpg'))"
rm -r ben/.tabletrail/files/held/* || broke "no held file"
on ben verify; verified=$?
on ben sync -m photo; want "the exit codes of verify and sync" "$verified $?" "1 7"
