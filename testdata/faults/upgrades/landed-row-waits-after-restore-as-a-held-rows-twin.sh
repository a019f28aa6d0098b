#!/usr/bin/env bash
# Under 0.3.0, Caz adds the pike to a locked list of species, and Ben gets that on their stick. The host is backed up, as the upgrade guide says.
# Her row is then held, and the office adds the trout. Everybody upgrades, and the backup has to be restored. Dev, a curator, and Ben notice
# nothing, and the pike is held again. The office then recovers. It needs $UNFIXED.
# Expected: the trout, which had landed and clashes with nothing, is back on main. CONTROL=1: the office recovers before Ben syncs.
. "$(dirname "$0")/../lib.sh"
own_settings
P=${UNFIXED:?give a build of 62ddca3f}
curated_survey "CREATE TABLE species (name TEXT PRIMARY KEY)"
must on office rule curators office@example.org,dev@example.org; must on office rule locked species; must on office sync -m rules; cloned ben caz dev
for n in ben caz; do must on $n remote add stick "$W/stick"; done
must on caz sql "INSERT INTO species VALUES ('pike')"; must on caz sync stick -m pike; must on ben sync stick
cp -r host backup
quiet caz sync; [ $? = 3 ] || exit 2
must on office sync; send office "INSERT INTO species VALUES ('trout')"
P=
rm -r host; cp -r backup host
must on dev sync
control || quiet ben sync
must on office remote recover; on office sync; quiet ben sync
on office sync; on office review --list; on office sql "SELECT table_name, row_key, held, shared, author, reason FROM trail_held"
cloned fresh; want "the species on main" "$(ask fresh "SELECT name FROM species")" trout
