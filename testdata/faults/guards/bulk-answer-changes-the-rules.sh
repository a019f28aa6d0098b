#!/usr/bin/env bash
# Mal makes herself a curator, and corrects a locked table. Both wait. Carla reviews them, and takes theirs in bulk.
# Right: the rule stays open until she names its table. In the control Mal leaves the rules alone.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey mal
triggered && must on mal rule curators carla@example.org,mal@example.org
edit mal "UPDATE species SET note = 'b' WHERE name = 'newt'"; exits 3 on mal sync
must on carla sync; on carla review "$(reviews carla)"; must on carla resolve --theirs
want "the curators" "$(rule_value carla curators)" carla@example.org
want "the note" "$(ask carla "SELECT note FROM species WHERE name = 'newt'")" b
triggered || exit 0
grep -q -- "--table trail_rules" <<<"$said" || wrong "it doesn't say what is left: $said"
may carla sql "UPDATE trail_conflicts SET take = 'theirs'" && wrong "SQL took the rule in bulk"
must on carla resolve --theirs --table trail_rules --dry-run; grep -q "remaining: 0" <<<"$said" || wrong "$said"
must on carla sql "UPDATE trail_conflicts_trail_rules SET take = 'theirs'"; must on carla sync -m review
look_fresh
want "the curators afterwards" "$(rule_value fresh curators)" '"carla@example.org,mal@example.org"'
