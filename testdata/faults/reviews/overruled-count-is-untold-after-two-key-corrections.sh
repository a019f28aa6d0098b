#!/usr/bin/env bash
# M236. A323, but Ben corrects the species too, to another name than Cy's. The curator takes his row.
# Right (model-labelled): Ana hears that her 13 was overruled. Control: Ben only recounts.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben cy
lands ana "UPDATE counts SET n = 13"
gives 0 cy sync; lands cy "UPDATE counts SET species = 'Baetis'"
waits ben "UPDATE counts SET n = 14$(trigger && echo ", species = 'Ephemera'")"
gives 0 office sync; gives 3 office review; finish office theirs; gives 0 office sync -m review
given "the count" "$(ask office "SELECT n FROM counts")" 14
gives 0 ana sync; echo "Ana hears: $(grep ^decided <<<"$out")"
grep -q ^decided <<<"$out" || wrong "Ana is not told"
