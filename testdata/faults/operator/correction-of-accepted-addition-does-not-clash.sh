#!/usr/bin/env bash
# P50. Caz adds 3 to a count of 10 in a locked table, and Ben gets that on their stick. The host is backed up. Her addition is held, and the office accepts it
# and then corrects the count to 10. The backup is restored. Ben takes the stick's work home, where it is held again beside a clash of notes. Ines adds 5.
# Expected: when the office puts its work back, the correction clashes with that addition. CONTROL=1: it corrects the count to 9.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, '')"
must on office rule curators office@example.org,ines@example.org; must on office rule locked traps; must on office sync -m rules; cloned ben caz dev ines
for n in ben caz; do must on $n remote add stick "$W/stick"; done
must on caz sql "UPDATE traps SET n = n + 3; UPDATE notes SET note = 'caz'"; must on caz sync stick -m three; must on ben sync stick
cp -a host backup
quiet caz sync; [ $? = 3 ] || exit 2
must on office sync; must on office review --accept $(waiting); must on office sync
n=10; control && n=9
send office "UPDATE traps SET n = $n"
rm -r host; cp -a backup host
send dev "UPDATE notes SET note = 'dev'"
quiet ben sync; [[ $? = [03] ]] || exit 2
must on ines sync; send ines "UPDATE traps SET n = n + 5"
must on office remote recover; on office sync; want "the exit code of the sync" $? 3
