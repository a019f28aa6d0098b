#!/usr/bin/env bash
# G11, P80. Tom steps down, and the host is restored from a backup that lacks that. Carla, who never heard of it, revokes her laptop.
# Mal then puts back what was lost. Right: a curator still has an admitted laptop. Control: Mal puts it back first.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey tom mal; backup
must on tom rule curators carla@example.org; must on tom sync -m "Step down"; must on mal sync; restore_host
put_back() { must on mal remote recover origin; may mal sync; }
triggered || { put_back; must on carla sync; }
must on carla members key; REASON='lock itself out' may carla members revoke carla@example.org --key "$(grep -oE '[0-9a-f]{16}' <<<"$said" | head -1)"
triggered && put_back
look_fresh; want "whether a curator has an admitted laptop" "$(ask fresh "SELECT count(*) > 0 FROM trail_members WHERE role = 'curator' AND state = 'active'")" 1
