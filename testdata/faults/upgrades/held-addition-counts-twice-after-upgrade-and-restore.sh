#!/usr/bin/env bash
# Under 0.3.0, Caz adds 3 to a count of 10 in a locked table, and Ben gets that on their stick. The host is backed up, as the upgrade guide
# says, and her sync is then held. Everybody upgrades, and the backup has to be restored. Ben, who notices nothing, takes the stick's work home,
# where it is held again. The office recovers the host, and accepts what only the lock holds. It needs $UNFIXED.
# Expected: the count is 13, whichever branch is reviewed first, and if both are reviewed at once.
# CONTROL=1: the new release is used throughout.
. "$(dirname "$0")/../lib.sh"
own_settings
story() {
  control || P=${UNFIXED:?give a build of 62ddca3f}
  curated_survey "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES (1, 10)"
  must on office rule curators office@example.org,dev@example.org; must on office rule locked traps; must on office sync -m rules; cloned ben caz dev
  for n in ben caz; do must on $n remote add stick "$W/stick"; done
  must on caz sql "UPDATE traps SET n = n + 3"; must on caz sync stick -m three; must on ben sync stick
  cp -a host backup
  quiet caz sync; [ $? = 3 ] || exit 2
  must on office sync; first=$(waiting)
  P=
  rm -r host; cp -a backup host
  must on dev sync; quiet ben sync; second=$(on ben review --list | grep -o '^review/[^ ]*')
  must on office remote recover; quiet office sync; on office review --list
  accept_both "$order" "$first" "$second"
  cloned fresh; want "the count" "$(ask fresh "SELECT n FROM traps")" 13
}
for order in forward backward together; do
  (W=$W/$order; mkdir "$W"; cd "$W" || exit 2; story; exit 0) || exit
done
