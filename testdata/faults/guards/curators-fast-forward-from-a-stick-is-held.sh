#!/usr/bin/env bash
# G41, P54, P63. Mal's change to a locked table is on the stick. Carla, who has no work of her own, merges it by hand. Right: it lands, and
# nobody is warned. Control: she only pulls, and it waits under his name.
. "$(dirname "$0")/lib.sh"
survey mal; stick carla mal
commit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must mal sync stick; must carla fetch stick
if trigger; then must carla merge stick/main; right="crested 0"; else must carla pull stick; right="a 1"; fi
does carla sync; does mal sync
look; want "the newt's note, and Mal's branches" "$(ask fresh "SELECT note FROM species WHERE name = 'newt'") $(reviews fresh | grep -c review/mal-)" "$right"
does carla verify --merges; calm carla mal
