#!/usr/bin/env bash
# G11, P80. Carla revokes her laptop. Tom, who hasn't heard, steps down. His backlog also has a change of Mal's to a locked table,
# from a stick that he no longer has. Right: his change of the curators waits. Control: Mal's change is to another table.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,tom@example.org survey tom mal; stick tom mal
if trigger; then commit mal "DELETE FROM species WHERE name = 'newt'"; else commit mal "DELETE FROM counts WHERE id = 1"; fi
must mal sync stick; must tom pull stick; must tom remote remove stick
must carla members key; must carla members revoke carla@example.org --key "$(grep -oE '[0-9a-f]{16}' <<<"$said" | head -1)"
must tom rule curators carla@example.org; may tom sync -m "Step down"
look; want "whether a curator has an admitted laptop" "$(ask fresh "SELECT count(*) > 0 FROM trail_members WHERE role = 'curator' AND state = 'active'")" 1
