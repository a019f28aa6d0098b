#!/usr/bin/env bash
# P54, P68. Carla, a curator, syncs with the stick, merges a branch of her own, and takes it all home. Right: each of the crew's
# syncs is judged alone, so Ben's lands. Control: she makes both commits on main.
# CASE=most (the default): Ben's two syncs are each within most-rows. CASE=backlog: Mal's later sync must wait whole.
# CASE=row: Ben adds to a count, and Mal's later note in that row clashes at home.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ben mal dev
save carla "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (1, 0, '')"
case ${CASE:=most} in most) must on carla rule most-rows 2 ;; backlog) must on carla rule hold backlog ;; esac
must on carla sync -m rule; for n in ben mal dev; do must on $n sync; done; stick carla ben mal
edit ben "UPDATE traps SET n = n + 5; UPDATE counts SET n = 13 WHERE id = 1"; must on ben sync stick
case $CASE in
most) edit ben "UPDATE counts SET n = 40 WHERE id > 1"; must on ben sync stick ;;
backlog) edit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on mal sync stick ;;
row) edit mal "UPDATE traps SET note = 'wet'"; must on mal sync stick; save dev "UPDATE traps SET note = 'dry'" ;;
esac
must on carla sync stick
triggered && { must on carla branch lab; must on carla switch lab; }
edit carla "INSERT INTO visits VALUES ('lab')"
triggered && must on carla switch main
edit carla "INSERT INTO visits VALUES ('pond')"
triggered && must on carla merge lab
does carla sync
look_fresh; want "Ben's addition" "$(ask fresh "SELECT n FROM traps")" 5
want "branches in Carla's name" "$(reviews fresh | grep -c review/carla-)" 0
