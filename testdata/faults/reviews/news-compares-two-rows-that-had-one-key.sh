#!/usr/bin/env bash
# Ben adds the ford as site 3, and Ana makes the weir site 3. As docs/keys.md says, the curator makes the ford site 4, and answers `both`.
# Right: Ben isn't told that his name was overruled, since the ford has it. Today he reads "chose 'weir'; yours was 'ford'".
# Control: she answers ours.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')" ana ben
save ben "INSERT INTO sites VALUES (3, 'ford')"
clash ana "UPDATE sites SET id = 3"
exits 3 on office review
must on office sql "UPDATE sites SET id = 4 WHERE id = 3"
triggered && side=both || side=ours
finish office $side; must on office sync -m review
does ben sync
given "the ford" "$(ask ben "SELECT id FROM sites WHERE name = 'ford'")" 4
! grep -q "yours was 'ford'" <<<"$said" || wrong "he is told that the ford lost its name"
