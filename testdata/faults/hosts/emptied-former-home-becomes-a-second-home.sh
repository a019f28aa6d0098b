#!/usr/bin/env bash
# The office moves the home, and later empties the old folder. Ana was away throughout, and recovers that folder without asking anybody.
# Expected: she is not told that her work is at home. CONTROL=1: the old folder is left as it is.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana; rules; must on ana sync
must on office remote add second "$W/second"; must on office sync second; must on office remote home second
if triggered; then rm -rf host; mkdir host; fi
edit ana "INSERT INTO t VALUES (1)"
refuses 'moved|curator' ana remote recover && exit 0
refuses moved ana sync || wrong "her work is on a host that nobody reads"
exit 0
