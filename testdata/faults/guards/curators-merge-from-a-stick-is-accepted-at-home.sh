#!/usr/bin/env bash
# Mal's change to a locked table is on the stick. Carla merges it by hand, syncs with the stick, and Mal takes it all home.
# Right: it waits under his name, her own visit lands, and her acceptance at home lands it with no warning. Control: she has no work of her own.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey mal; stick carla mal
edit mal "UPDATE species SET note = 'crested' WHERE name = 'newt'"; must on mal sync stick
triggered && edit carla "INSERT INTO visits VALUES ('pond')"
must on carla fetch stick; must on carla merge stick/main; must on carla sync stick; must on mal sync stick; does mal sync; does carla sync
note() { look_fresh; ask fresh "SELECT note FROM species WHERE name = 'newt'"; }
want "the newt's note, and Mal's branches" "$(note) $(reviews carla | grep -c review/mal-)" "a 1"
triggered && want "her visit" "$(has carla pond)" 1
does carla review --accept $(reviews carla); does carla sync; does mal sync
want "the newt's note, and what waits" "$(note) $(n_reviews carla)" "crested 0"
does carla verify --merges; calm carla mal
