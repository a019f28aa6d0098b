#!/usr/bin/env bash
# X51. Ana names a copy with --also, and saves there. The office has a remote for each host, and names the real one with --force.
# Right: that works, and closes the copy. CONTROL=1: the office has no stick, whose record of the home is read last.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (id INTEGER PRIMARY KEY)" ana ben
cp -a host copy
if triggered; then mkdir stick; must on office remote add crew "$W/stick"; must on office sync crew; fi
must on ana remote set origin "$W/copy"; must also ana; save ana "INSERT INTO counts VALUES (1)"; save ben "INSERT INTO counts VALUES (2)"
must on office remote add new "$W/copy"
run on office remote home origin --force; ((code == 0)) || wrong "the forced naming is refused"
edit ana "INSERT INTO counts VALUES (3)"; run on ana sync; ((code != 0)) || wrong "the copy still takes work"
