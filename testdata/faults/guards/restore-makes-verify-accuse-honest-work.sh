#!/usr/bin/env bash
# P77, P86. Ana corrects a locked table. Carla lifts the lock, Ana's sync lands, and Carla locks it again. The host is then restored
# from an earlier backup, and recovered. Right: `verify --merges` accuses nobody. Control: there is no restore.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana; backup
edit ana "UPDATE species SET note = 'b' WHERE name = 'newt'"
must on carla rule locked ''; must on carla sync -m unlock
must on ana sync; must on carla sync
must on carla rule locked species; must on carla sync -m lock
triggered && { restore_host; must on carla remote recover origin; must on carla sync; }
look_fresh; given "the note" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'")" b
want "warnings" "$(json '[w["text"] for w in j.get("warnings") or []]' fresh verify --merges)" "[]"
