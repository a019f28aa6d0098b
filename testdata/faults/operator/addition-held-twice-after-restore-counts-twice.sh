#!/usr/bin/env bash
# Caz adds 3 to a count of 10 in a locked table and edits a note, and Ben gets that on their stick. The host is backed up, and her count is
# then held. The backup is restored. Dev, who notices nothing, edits the note too. Ben takes the stick's work home, where the count and the
# note are held. The office recovers the host, reviews the two branches with Caz's count, and answers for the note.
# Expected: the count is 13, whichever branch is reviewed first, and if both are reviewed at once.
# CONTROL=1: Dev doesn't edit the note, so both holds are the same.
. "$(dirname "$0")/../lib.sh"
own_settings
story() {
  curated_survey "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10);
    CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, '')"
  must on office rule locked traps; must on office sync -m rules; cloned ben caz dev
  for n in ben caz; do must on $n remote add stick "$W/stick"; done
  must on caz sql "UPDATE traps SET n = n + 3; UPDATE notes SET note = 'caz'"; must on caz sync stick -m three; must on ben sync stick
  cp -a host backup
  quiet caz sync; [ $? = 3 ] || exit 2
  must on office sync; first=$(waiting)
  rm -r host; cp -a backup host
  control || send dev "UPDATE notes SET note = 'dev'"
  quiet ben sync; second=$(on ben review --list | grep -o '^review/[^ ]*')
  must on office remote recover; quiet office sync; on office review --list
  accept_both "$order" "$first" "$second"
  cloned fresh; want "the count" "$(ask fresh "SELECT n FROM traps")" 13
}
for order in forward backward together; do
  (W=$W/$order; mkdir "$W"; cd "$W" || exit 2; story; exit 0) || exit
done
