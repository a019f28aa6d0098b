#!/usr/bin/env bash
# Ben's first work lands after a backup, which is then restored. The office recovers the host, and revokes Ben before it syncs.
# Right: if a new clone has the revocation, she is not told that it has yet to land. Control: she syncs before she revokes.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id TEXT PRIMARY KEY)"; rules
joins ana; joins ben; save ana "INSERT INTO t VALUES ('ana monday')"; must on office sync
backup; save ana "INSERT INTO t VALUES ('ana tuesday')"; must on ben sync; save ben "INSERT INTO t VALUES ('ben tuesday')"; must on ana sync; must on office sync; put_back backup
must on office remote recover
triggered || must on office sync
runs office members revoke ben@example.org; told=$(grep -c "once it has landed" "$W/said")
look; [ "$(ask new "SELECT state FROM trail_members WHERE email = 'ben@example.org'")" = revoked ] || exit 0
want "lines that say that it has not landed" "$told" 0
