#!/usr/bin/env bash
# R57. Ana empties T1's tally of 3. Ben empties it too and adds 3, and writes a note at T2, which nobody else touched.
# Expected: T1 waits and trail_held lists it, and his note lands. Control: he adds 4.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES ('T1', 3, NULL), ('T2', 0, NULL)" ana ben
send ana "UPDATE traps SET n = 0 WHERE id = 'T1'"
edit ben "UPDATE traps SET n = 0 WHERE id = 'T1'"
edit ben "UPDATE traps SET n = n + $(pick 3 4) WHERE id = 'T1'"
edit ben "UPDATE traps SET note = 'mended' WHERE id = 'T2'"
clashing ben sync
must on office sync
gives office "SELECT row_key ->> 0 FROM trail_held" T1
gives office "SELECT note FROM traps WHERE id = 'T2'" mended
