#!/usr/bin/env bash
# P37, P46, P49. Caz adds trap 2 to a locked table, and Ben gets that on their stick. The host is backed up. Her trap is held, and the office accepts it.
# The backup is restored. Ben takes the stick's work home, where it is held again beside a clash of notes, and Ines, the other curator, accepts it.
# Ines then deletes the trap. The office's laptop puts the lost work back.
# Expected: the trap stays deleted. CONTROL=1: the notes don't clash, so both holds are the same.
# CASE=cell: Caz renamed trap 1, and Ines changes the name back. CASE=count: Ines adds 5 to the new trap, and nothing may wait.
. "$(dirname "$0")/../lib.sh"
own_settings
accept() {
  quiet "$1" sync
  quiet "$1" review --accept $(on "$1" review --list | grep -o '^review/[^ ]*') || quiet "$1" resolve --theirs --table notes
  must on "$1" sync -m review
}
traps() { rm -rf fresh; cloned fresh; ask fresh "SELECT * FROM traps"; }
held="INSERT INTO traps VALUES (2, 'ford', 3)"
case ${CASE:-} in
  cell) held="UPDATE traps SET name = 'pond'" later="UPDATE traps SET name = 'weir'" right="1,weir,10" ;;
  count) later="UPDATE traps SET n = n + 5 WHERE id = 2" right="1,weir,10 2,ford,8" ;;
  *) later="DELETE FROM traps WHERE id = 2" right="1,weir,10" ;;
esac
curated_survey "CREATE TABLE traps (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO traps VALUES (1, 'weir', 10);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, '')"
must on office rule curators office@example.org,ines@example.org; must on office rule locked traps; must on office sync -m rules; cloned ben caz dev ines
for n in ben caz; do must on $n remote add stick "$W/stick"; done
must on caz sql "$held; UPDATE notes SET note = 'caz'"; must on caz sync stick -m traps; must on ben sync stick
cp -a host backup
quiet caz sync; [ $? = 3 ] || exit 2
accept office; accepted=$(traps)
rm -r host; cp -a backup host
control || send dev "UPDATE notes SET note = 'dev'"
quiet ben sync; [[ $? = [03] ]] || exit 2
accept ines; [ "$(traps)" = "$accepted" ] || exit 2
send ines "$later"; [ "$(traps)" = "$right" ] || exit 2
must on office remote recover; on office sync
want "the traps" "$(traps)" "$right"
want "what waits" "$(waiting)" ""
