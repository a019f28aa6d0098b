#!/usr/bin/env bash
# P54, P68. Carla, a curator, syncs with the stick, merges a branch of her own, and takes it all home. Right: each of the crew's
# syncs is judged alone, so Ben's lands. Control: she makes both commits on main.
# CASE=most (the default): Ben's two syncs are each within most-rows. CASE=backlog: Mal's later sync must wait whole.
# CASE=row: Ben adds to a count, and Mal's later note in that row clashes at home.
. "$(dirname "$0")/lib.sh"
survey ben mal dev
work carla "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 0, '')"
case ${CASE:=most} in most) must carla rule most-rows 2 ;; backlog) must carla rule hold backlog ;; esac
must carla sync -m rule; for n in ben mal dev; do must $n sync; done; stick carla ben mal
commit ben "UPDATE traps SET n = n + 5; UPDATE counts SET n = 13 WHERE id = 1"; must ben sync stick
case $CASE in
most) commit ben "UPDATE counts SET n = 40 WHERE id > 1"; must ben sync stick ;;
backlog) commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick ;;
row) commit mal "UPDATE traps SET note = 'wet'"; must mal sync stick; work dev "UPDATE traps SET note = 'dry'" ;;
esac
must carla sync stick
trigger && { must carla branch lab; must carla switch lab; }
commit carla "INSERT INTO visits VALUES ('lab')"
trigger && must carla switch main
commit carla "INSERT INTO visits VALUES ('pond')"
trigger && must carla merge lab
does carla sync
look; want "Ben's addition" "$(ask fresh "SELECT n FROM traps")" 5
want "branches in Carla's name" "$(reviews fresh | grep -c review/carla-)" 0
