#!/usr/bin/env bash
# X50. The office copies the home to a new server, names that with --also, and then moves the home there. Nobody has synced meanwhile.
# Right: the move is refused, or the old host takes no more work. FORCE=1 adds --force. CONTROL=1: no --also.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (id INTEGER PRIMARY KEY)" ben
cp -a host copy; must on office remote add new "$W/copy"
! triggered || must also office new
run on office remote home new ${FORCE:+--force}; ((code == 0)) || right "the move is refused"
edit ben "INSERT INTO counts VALUES (1)"; run on ben sync; ((code == 0)) || right "the old host is closed"
must on office sync
want "Ben's saved row at the office" "$(ask office 'SELECT id FROM counts')" 1
