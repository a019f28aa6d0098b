#!/usr/bin/env bash
# The office drops `note` and adds the midge. Ana's and Ben's notes wait. In one review the curator takes theirs for Ana and ours for
# Ben, and then theirs for what is asked next. Right: only the column is in doubt, so the midge and Ana's note stay. Today the whole
# table clashes, and the answer deletes both. Control: she takes theirs for both.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, note TEXT, seen INT); INSERT INTO finds VALUES ('mayfly', NULL, 1), ('snail', NULL, 2)" ana ben
save office "ALTER TABLE finds DROP note; INSERT INTO finds VALUES ('midge', 40)"
clash ana "UPDATE finds SET note = 'ana' WHERE species = 'mayfly'"
clash ben "UPDATE finds SET note = 'ben' WHERE species = 'snail'"
exits 3 on office review
triggered && side=ours || side=theirs
does office sql "UPDATE trail_conflicts SET take = iif(source LIKE '%/ana-%', 'theirs', '$side')"
conflicts office
finish office theirs
want "the species" "$(ask office "SELECT species FROM finds")" "mayfly midge snail"
