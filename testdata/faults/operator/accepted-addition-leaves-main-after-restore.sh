#!/usr/bin/env bash
# Caz adds 3 to a count of 10 in a locked table and edits a note, and Ben gets that on their stick. The host is backed up, and her count is
# then held. The backup is restored. Dev edits the note too, and Ben takes the stick's work home, where the count and the note are held.
# The office accepts that, and the count is 13. Caz's laptop then puts the first hold back.
# CASE=earlier: the office had accepted the first hold before the restore, and puts that back while the second waits.
# Expected: the count stays 13. CONTROL=1: Dev doesn't edit the note, so both holds are the same.
. "$(dirname "$0")/../lib.sh"
own_settings
accept() { quiet office sync; quiet office review --accept $(waiting) || quiet office resolve --theirs --table notes; must on office sync -m review; }
count() { rm -rf fresh; cloned fresh; ask fresh "SELECT n FROM traps"; }
curated_survey "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, '')"
must on office rule locked traps; must on office sync -m rules; cloned ben caz dev
for n in ben caz; do must on $n remote add stick "$W/stick"; done
must on caz sql "UPDATE traps SET n = n + 3; UPDATE notes SET note = 'caz'"; must on caz sync stick -m three; must on ben sync stick
cp -a host backup
quiet caz sync; [ $? = 3 ] || exit 2
if [ "${CASE:-}" = earlier ]; then accept; [ "$(count)" = 13 ] || exit 2; last=office; else last=caz; fi
rm -r host; cp -a backup host
control || send dev "UPDATE notes SET note = 'dev'"
quiet ben sync; [[ $? = [03] ]] || exit 2
if [ $last = caz ]; then accept; [ "$(count)" = 13 ] || exit 2; fi
must on $last remote recover; on $last sync
want "the count" "$(count)" 13
