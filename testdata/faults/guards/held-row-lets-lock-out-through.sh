#!/usr/bin/env bash
# G11, P80. Carla revokes her laptop. Tom, who hasn't heard, steps down. His backlog also has a change of Mal's to a locked table,
# from a stick that he no longer has. Right: his change of the curators waits. Control: Mal's change is to another table.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom mal; stick tom mal
if triggered; then edit mal "DELETE FROM species WHERE name = 'newt'"; else edit mal "DELETE FROM counts WHERE id = 1"; fi
must on mal sync stick; must on tom pull stick; must on tom remote remove stick
must on carla members key; must on carla members revoke carla@example.org --key "$(grep -oE '[0-9a-f]{16}' <<<"$said" | head -1)"
must on tom rule curators carla@example.org; may tom sync -m "Step down"
look_fresh; want "whether a curator has an admitted laptop" "$(ask fresh "SELECT count(*) > 0 FROM trail_members WHERE role = 'curator' AND state = 'active'")" 1
