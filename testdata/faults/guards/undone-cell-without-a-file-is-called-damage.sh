#!/usr/bin/env bash
# O3, P86. Ben imports a table from another survey by a slip, without its photo. The commit warns him, so he takes it back with `undo`
# and `restore`. Right: `verify` finds no damage. Control: he restores without having committed.
. "$(dirname "$0")/../lib.sh"
own_logins
PHOTOS="CREATE TABLE photos (id INTEGER PRIMARY KEY, photo FILE)"
guarded_survey ben; save carla "$PHOTOS"; must on ben sync
exits 0 as dan init dan; echo weir >weir.jpg; edit dan "$PHOTOS; INSERT INTO photos VALUES (1, attach('$W/weir.jpg'))"
must on dan export photos "$W/photos.csv"; must on ben import photos "$W/photos.csv"
triggered && { must on ben commit -m import; must on ben undo; }
must on ben restore photos; does ben sync
on ben verify; want "the exit code of verify" $? 0
