#!/usr/bin/env bash
# P77, P86. Ana corrects a locked table. Carla lifts the lock, Ana's sync lands, and Carla locks it again. The host is then restored
# from an earlier backup, and recovered. Right: `verify --merges` accuses nobody. Control: there is no restore.
. "$(dirname "$0")/lib.sh"
survey ana; backup
commit ana "UPDATE species SET note = 'b' WHERE name = 'newt'"
must carla rule locked ''; must carla sync -m unlock
must ana sync; must carla sync
must carla rule locked species; must carla sync -m lock
trigger && { restore_host; must carla remote recover origin; must carla sync; }
look; given "the note" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'")" b
want "warnings" "$(json '[w["text"] for w in j.get("warnings") or []]' fresh verify --merges)" "[]"
