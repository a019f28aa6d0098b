#!/usr/bin/env bash
# T13. One byte of a photo rots on the host, and no cache has it. The office's verify --remote names it. The office finds the original,
# attaches it to its cell again and to a new row, deletes the original as docs/photos.md allows, syncs, and empties its cache.
# Right: the photo can be opened.
# CONTROL=1: nothing rots.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
photo weir.jpg; save ana "INSERT INTO visits VALUES (1, attach('weir.jpg'))"; must on ana files drop
must on office sync
if triggered; then
  python3 -c 'import sys; f = open(sys.argv[1], "r+b"); b = f.read(101)[100]; f.seek(100); f.write(bytes([b ^ 1]))' "$(find host/files -type f)" || broke "no piece"
  exits 1 on office verify --remote --repair
  run on office remote recover
fi
must on office sql "UPDATE visits SET photo = attach('weir.jpg'); INSERT INTO visits VALUES (2, attach('weir.jpg'))"
run on office sync -m "The original"
((code == 0)) || right "the sync did not call it saved"
run on office files drop
must "$T" clone "$W/host" fresh
opens fresh 2 weir.jpg && right "the photo is on the host"
opens office 2 weir.jpg && wrong "the sync said saved, and did not send the photo"
wrong "the sync said saved and sent nothing, and the only sound copy was then dropped"
