#!/usr/bin/env bash
# T21. A photo came home by a carrier, and one byte of the carrier's copy has since rotted. The office moves the home to that carrier,
# and then deletes all of the old home but manifest and home/, as docs/hosts.md allows. Right: the photo opens, or the move fails.
# CONTROL=1: nothing rots.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)"
mkdir moved; must on office remote add new "$W/moved"; must on office sync new
photo weir.jpg; save office "INSERT INTO visits VALUES (1, attach('weir.jpg'))" new
must on office sync; must on office files drop
if triggered; then
  python3 -c 'import sys; f = open(sys.argv[1], "r+b"); b = f.read(101)[100]; f.seek(100); f.write(bytes([b ^ 1]))' "$(find moved/files -type f)" || broke "no piece"
fi
must on office sync new
run on office remote home new
((code == 0)) || right "the move says that it is not done"
rm -rf host/files host/shipments host/packs
must "$T" clone "$W/moved" fresh
opens fresh 1 weir.jpg && right "the sound copy was moved"
wrong "the move exited 0, and left the only sound copy of a photo on the old home"
