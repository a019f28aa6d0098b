#!/usr/bin/env bash
# O3, P86. Ben imports a table from another survey by a slip, without its photo. The commit warns him, so he takes it back with `undo`
# and `restore`. Right: `verify` finds no damage. Control: he restores without having committed.
. "$(dirname "$0")/lib.sh"
PHOTOS="CREATE TABLE photos (id INTEGER PRIMARY KEY, photo FILE)"
survey ben; work carla "$PHOTOS"; must ben sync
exits 0 as dan init dan; echo weir >weir.jpg; commit dan "$PHOTOS; INSERT INTO photos VALUES (1, attach('$W/weir.jpg'))"
must dan export photos "$W/photos.csv"; must ben import photos "$W/photos.csv"
trigger && { must ben commit -m import; must ben undo; }
must ben restore photos; does ben sync
on ben verify; want "the exit code of verify" $? 0
