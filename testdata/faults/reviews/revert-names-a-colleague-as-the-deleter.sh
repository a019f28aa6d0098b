#!/usr/bin/env bash
# A317. Ben deletes a count that Ana has corrected. The curator lets the deletion stand. Ben then reverts his commit.
# Right (model-labelled): if that clashes, the side with no row is not said to be Ana's, who deleted nothing. Control: Ana corrects another row.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12), ('midge', 30)" ana ben
save ana "UPDATE counts SET n = 13 WHERE species = '$(triggered && echo mayfly || echo midge)'"
edit ben "DELETE FROM counts WHERE species = 'mayfly'"; deletion=$(tip ben); step ben sync
if triggered; then must on office sync; exits 3 on office review; finish office theirs; must on office sync -m "It was no mayfly"; fi
must on ben sync; step ben revert "$deletion"; on ben conflicts
asked ben "ours IS NULL AND our_author LIKE 'ana%'" && wrong "Ana is named as the one who deleted the row"
right "Ana is not named"
