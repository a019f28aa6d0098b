#!/usr/bin/env bash
# The home is emptied. A laptop that has never reached it is told that a curator can name it the home by force, and the office does so.
# Right: that is refused with advice to recover, or the office's next sync works. Control: the office recovers the home.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)"; rules
rm -rf host; mkdir host
if ! triggered || refuses "$LOST|empty|no remote" office remote home origin --force; then does office remote recover; fi
does office sync
look; want "the rows at home" "$(ask new "SELECT id FROM t")" 1
