#!/usr/bin/env bash
# A340. Ben names a bird gull, and Ana's deletion of it waits. The office overrules her, while Ben deletes it too.
# He syncs, and reverts his deletion. Right: the bird is back unasked. CONTROL=1: the office rejects her whole branch.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO birds VALUES (1, 'unknown')" ana ben
save ben "UPDATE birds SET name = 'gull'"; clash ana "DELETE FROM birds"
must on ben sync; edit ben "DELETE FROM birds"; must on ben tag his
must on office sync
if triggered; then
  exits 3 on office review; must on office resolve --ours
else
  must on office review --reject "$(on office review --list | grep -o '^review/ana[^ ]*')" -m no
fi
must on office sync -m review; must on ben sync
run on ben revert his
want "the exit code and the bird" "$code $(ask ben "SELECT name FROM birds")" "0 gull"
