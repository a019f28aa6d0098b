#!/usr/bin/env bash
# P29, P32. The disk has no room for the last write of a clone, which notes that the members' signatures were checked.
# Right: the clone works, or works when it is run again. In the control there is room.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)"; rules; joins ben
must "$T" clone "$W/host" first
size=$(stat -c %s first/.tabletrail/store/journal-1) || broke "no journal"
triggered && room=$((size - 100)) || room=unlimited
if ! prlimit --fsize=$room "$T" clone "$W/host" ana; then
  "$T" clone "$W/host" ana || wrong "the clone failed, and can't be run again"
fi
does ana sync; want "the rows" "$(ask ana "SELECT count(*) FROM t")" 1
