#!/usr/bin/env bash
# The home is emptied, and Ana's sync says that there is no remote at that path. She adds the same path under another name, and syncs with that.
# Right: she is refused, and the office recovers the home by the guide. Control: she waits.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana; must on ana sync; edit ana "INSERT INTO t VALUES (1)"
rm -rf host; mkdir host
runs ana sync
if triggered; then must on ana remote add share "$W/host"; runs ana sync share; fi
does office remote recover; does office sync; does ana sync
look; want "the rows at home" "$(ask new "SELECT id FROM t")" 1
