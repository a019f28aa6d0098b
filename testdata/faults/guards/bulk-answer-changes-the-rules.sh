#!/usr/bin/env bash
# Mal makes herself a curator, and corrects a locked table. Both wait. Carla reviews them, and takes theirs in bulk.
# Right: the rule stays open until she names its table. In the control Mal leaves the rules alone.
. "$(dirname "$0")/lib.sh"
survey mal
trigger && must mal rule curators carla@example.org,mal@example.org
commit mal "UPDATE species SET note = 'b' WHERE name = 'newt'"; held mal sync
must carla sync; on carla review "$(reviews carla)"; must carla resolve --theirs
want "the curators" "$(rule carla curators)" carla@example.org
want "the note" "$(ask carla "SELECT note FROM species WHERE name = 'newt'")" b
trigger || exit 0
grep -q -- "--table trail_rules" <<<"$said" || wrong "it doesn't say what is left: $said"
may carla sql "UPDATE trail_conflicts SET take = 'theirs'" && wrong "SQL took the rule in bulk"
must carla resolve --theirs --table trail_rules --dry-run; grep -q "remaining: 0" <<<"$said" || wrong "$said"
must carla sql "UPDATE trail_conflicts_trail_rules SET take = 'theirs'"; must carla sync -m review
look
want "the curators afterwards" "$(rule fresh curators)" '"carla@example.org,mal@example.org"'
