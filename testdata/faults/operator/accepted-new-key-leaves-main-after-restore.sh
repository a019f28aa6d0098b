#!/usr/bin/env bash
# Caz renumbers a trap in a locked table and edits a note, and Ben gets that on their stick. The host is backed up, and her new key is then held.
# The backup is restored. Dev edits the note too, and Ben takes the stick's work home, where the key and the note are held.
# The office accepts that. Caz's laptop then puts the first hold back.
# Expected: the trap keeps its new key. CONTROL=1: Dev doesn't edit the note, so both holds are the same.
. "$(dirname "$0")/../lib.sh"
own_settings
key() { rm -rf fresh; cloned fresh; ask fresh "SELECT id FROM traps"; }
curated_survey "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, '')"
must on office rule locked traps; must on office sync -m rules; cloned ben caz dev
for n in ben caz; do must on $n remote add stick "$W/stick"; done
must on caz sql "UPDATE traps SET id = 2; UPDATE notes SET note = 'caz'"; must on caz sync stick -m two; must on ben sync stick
cp -a host backup
quiet caz sync; [ $? = 3 ] || exit 2
rm -r host; cp -a backup host
control || send dev "UPDATE notes SET note = 'dev'"
quiet ben sync; [[ $? = [03] ]] || exit 2
quiet office sync; quiet office review --accept $(waiting) || quiet office resolve --theirs --table notes; must on office sync -m review
[ "$(key)" = 2 ] || exit 2
must on caz remote recover; on caz sync
want "the key" "$(key)" 2
