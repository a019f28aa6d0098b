#!/usr/bin/env bash
# Ana removes her remote, adds it again and fetches. The home is sound, and has her photo. Right: `files drop` doesn't say that it has lost changes.
# Control: she leaves the remote alone.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)" ana
echo weir >weir.jpg; save ana "INSERT INTO t VALUES (1, attach('weir.jpg'))"
if triggered; then must on ana remote remove origin; must on ana remote add origin "$W/host"; fi
must on ana fetch
runs ana files drop
grep -q 'has lost' "$W/said" && wrong "a sound home is said to have lost changes"
exit 0
