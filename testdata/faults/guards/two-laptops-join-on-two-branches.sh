#!/usr/bin/env bash
# O23, P78. Two laptops join with Ana's invitation before either has synced. Hers lands work on the branch north, and the other then
# syncs with main. Right: that waits, a plain review leaves it, and Ana can still work on main. Control: hers lands on main.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey; must on carla invite "$W/ana.invitation" --name "ana <ana@example.org>"
for n in ana ana-2; do exits 0 as $n join ana.invitation $n --from "$W/host"; done # which lists neither laptop
must on carla branch north; must on carla push origin north
if triggered; then must on ana fetch; must on ana switch north; fi
save ana "INSERT INTO visits VALUES ('ana')"
edit ana-2 "DELETE FROM counts"; may ana-2 sync
must on carla sync; may carla review; may carla sync
must on ana switch main; does ana sync; edit ana "INSERT INTO visits VALUES ('again')"; does ana sync
look_fresh; want "counts, and Ana's visit" "$(ask fresh "SELECT count(*) FROM counts") $(has fresh again)" "3 1"
calm carla fresh
