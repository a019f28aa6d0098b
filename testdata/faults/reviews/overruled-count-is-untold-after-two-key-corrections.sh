#!/usr/bin/env bash
# M236. A323, but Ben corrects the species too, to another name than Cy's. The curator takes his row.
# Right (model-labelled): Ana hears that her 13 was overruled. Control: Ben only recounts.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben cy
save ana "UPDATE counts SET n = 13"
must on cy sync; save cy "UPDATE counts SET species = 'Baetis'"
clash ben "UPDATE counts SET n = 14$(triggered && echo ", species = 'Ephemera'")"
must on office sync; exits 3 on office review; finish office theirs; must on office sync -m review
given "the count" "$(ask office "SELECT n FROM counts")" 14
must on ana sync; echo "Ana hears: $(grep ^decided <<<"$said")"
grep -q ^decided <<<"$said" || wrong "Ana is not told"
