#!/usr/bin/env bash
# Ana and Ben import the same download of a source. Ana syncs, and deletes the test submission that it brought. When
# Ben syncs, her deletion must stay, or his row must wait.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE other (id INTEGER PRIMARY KEY)" ana ben
printf 'village,KEY\nOak,a\n' >h.csv
must on ana import --source households "$W/h.csv"; must on ana sync -m first; must on ben sync
printf 'village,KEY\nOak,a\nTest,b\n' >h.csv
must on ana import --source households "$W/h.csv"; must on ana sync -m second
send ana "DELETE FROM households WHERE village = 'Test'"
[ "$CONTROL" != 1 ] || must on ben sync
must on ben import --source households "$W/h.csv"; quiet ben commit -m second
lands_or_waits ben "SELECT village FROM households" Oak
