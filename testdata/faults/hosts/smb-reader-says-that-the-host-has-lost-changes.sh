#!/usr/bin/env bash
# An SMB client remembers that a name was missing: Linux for 1 s, Windows for 5 s. Ben looks for the manifest while Ana's swap has it
# aside, and her swap ends before he looks into the lock. Expected: his sync works. The control's client remembers nothing.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
client() {
  mkdir "$1"; python3 "$FAULTS/lib/smb.py" "$W/nas" "$W/$1" "$2" 2>"$1.errors" &
  mounts+=("$W/$1"); within 10 mountpoint -q "$1" || broke "no FUSE: $(cat "$1.errors")"
}
mkdir -p nas/rivers; client y 0; client z "$(triggered && echo 1 || echo 0)"
must "$T" init ana; must on ana remote add origin "$W/y/rivers"; save ana "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)"
must "$T" clone "$W/z/rivers" ben; must also ben; save ben "INSERT INTO counts VALUES (1, 10)"
edit ana "INSERT INTO counts VALUES (2, 20)"; edit ben "INSERT INTO counts VALUES (3, 30)"
touch y.hold; begin ana sync
within 10 test -e y.caught || broke "no swap"; echo "$W/y.hold" >z.release
does ben sync; wait $pid || broke "$(cat ana.said)"
want "the counts" "$(ask ben "SELECT n FROM counts ORDER BY id")" "10 20 30"
