#!/usr/bin/env bash
# P63; hosts.md: "If the new home has meanwhile ... made a rule stricter, it judges again whatever landed on the old one after that change."
# Names are not proved. The office restores the backup at a new address, and then locks a table. The old home comes back, and merges Mal's row in that table with
# Ana's work. Mal then moves to the new home. Right: her row waits. Control: Ana has no work, so the old home makes no merge.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)" ana mal; rules
must on ana sync; must on mal sync; backup; mv host down
must on office remote set origin "$W/backup"; must on office remote recover; must on office remote home origin --force; must on office sync
must on office rule locked species; must on office sync -m lock
mv down host; sleep 2
triggered && save ana "INSERT INTO t VALUES (1)"
save mal "INSERT INTO species VALUES ('yeti')"
does mal remote set origin "$W/backup"; mend mal
look "$W/backup"; want "the locked rows on main" "$(ask new "SELECT count(*) FROM species")" 0
