#!/usr/bin/env bash
# P49, P54, P57. Caz's recount clashes with Dev's. The office keeps Dev's, and the backup is restored. Her work comes again from a stick, and is held beside a clash
# of notes. Ines keeps Dev's count too, and then adds 5. The office's laptop puts the lost work back.
# Expected: nothing waits, since the curators agree. CONTROL=1: Ines adds nothing.
. "$(dirname "$0")/../lib.sh"
own_settings
keep_devs() {
  quiet "$1" sync; quiet "$1" review; must on "$1" resolve --ours --table traps; quiet "$1" resolve --theirs --table notes
  must on "$1" sync -m review
}
curated_survey "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, '')"
must on office rule curators office@example.org,ines@example.org; must on office sync -m rules; cloned ben caz dev ines
for n in ben caz; do must on $n remote add stick "$W/stick"; done
must on caz sql "UPDATE traps SET n = 15; UPDATE notes SET note = 'caz'"; must on caz sync stick -m recount; must on ben sync stick
send dev "UPDATE traps SET n = 50"
cp -a host backup
quiet caz sync; [ $? = 3 ] || exit 2
keep_devs office
rm -r host; cp -a backup host
send dev "UPDATE notes SET note = 'dev'"
quiet ben sync; keep_devs ines
control || send ines "UPDATE traps SET n = n + 5"
must on office remote recover; on office sync
want "what waits" "$(waiting)" ""
