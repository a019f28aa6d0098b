#!/usr/bin/env bash
# A323. Ana's recount lands. Cy corrects that row's species. Ben, who has heard of neither, recounts too, and the curator takes his row.
# Right (model-labelled): Ana hears that her 13 was overruled. Control: Cy corrects the note.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben cy
save ana "UPDATE counts SET n = 13"
must on cy sync; save cy "UPDATE counts SET $(triggered && echo species || echo note) = 'Baetis'"
clash ben "UPDATE counts SET n = 14"
must on office sync; exits 3 on office review; finish office theirs; must on office sync -m review
given "the count" "$(ask office "SELECT n FROM counts")" 14
must on cy sync; echo "Cy hears: $(grep ^decided <<<"$said")"
must on ana sync; echo "Ana hears: $(grep ^decided <<<"$said")"
grep -q ^decided <<<"$said" || wrong "Ana is not told"
