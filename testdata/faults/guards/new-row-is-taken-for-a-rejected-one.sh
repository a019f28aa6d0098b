#!/usr/bin/env bash
# P54, P59. Ben's new species, the yeti, is rejected. Carla then adds the frog, and a visit. Mal has the yeti from the stick, and deletes
# it. Right: the frog has nothing to do with that, and stays even if Carla takes all of Mal's work. Control: the frog has a note.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ben mal; stick ben mal
edit ben "INSERT INTO species VALUES ('yeti', NULL)"; must on ben sync stick; must on mal sync stick; exits 3 on ben sync
must on carla review --reject "$(reviews carla)" -m "No such thing"; must on carla sync
note=NULL; triggered || note="'green'"
save carla "INSERT INTO species VALUES ('frog', $note)"; save carla "INSERT INTO visits VALUES ('pond')"
edit mal "DELETE FROM species WHERE name = 'yeti'"; does mal sync
for branch in $(reviews carla); do
  does carla review --accept "$branch"; on carla conflicts; on carla resolve --theirs; does carla sync -m review
done
look_fresh; want "frogs" "$(ask fresh "SELECT count(*) FROM species WHERE name = 'frog'")" 1
