#!/usr/bin/env bash
# O23, P78. Two laptops join with Ana's invitation before either has synced. Hers lands work on the branch north, and the other then
# syncs with main. Right: that waits, a plain review leaves it, and Ana can still work on main. Control: hers lands on main.
. "$(dirname "$0")/lib.sh"
survey; must carla invite "$W/ana.invitation" --name "ana <ana@example.org>"
for n in ana ana-2; do exits 0 as $n join ana.invitation $n --from "$W/host"; done # which lists neither laptop
must carla branch north; must carla push origin north
if trigger; then must ana fetch; must ana switch north; fi
work ana "INSERT INTO visits VALUES ('ana')"
commit ana-2 "DELETE FROM counts"; may ana-2 sync
must carla sync; may carla review; may carla sync
must ana switch main; does ana sync; commit ana "INSERT INTO visits VALUES ('again')"; does ana sync
look; want "counts, and Ana's visit" "$(ask fresh "SELECT count(*) FROM counts") $(has fresh again)" "3 1"
calm carla fresh
