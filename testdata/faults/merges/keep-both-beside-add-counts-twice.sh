#!/usr/bin/env bash
# Ana adds site 7 with 1 heron, and Ben adds site 7 with 2. The office keeps them as two sites, while Caz adds them up as
# one. Whichever side then wins, there are 3 herons.
. "$(dirname "$0")/../lib.sh"
for side in ours theirs; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, herons COUNTER)" ana ben caz
  send ana "INSERT INTO sites VALUES (7, 1)"
  edit ben "INSERT INTO sites VALUES (7, 2)"; clashing ben sync
  for curator in office caz; do must on $curator sync; clashing $curator review; done
  enter office "UPDATE trail_conflicts SET take = 'both', value = '[8]'"
  enter caz "UPDATE trail_conflicts SET $(pick "take = 'add'" "take = 'both', value = '[9]'")"
  must on office sync -m "Two sites"; clashing caz sync -m "One site"
  must on office sync; clashing office review; must on office resolve --$side
  gives office "SELECT sum(herons) FROM sites" 3
done
