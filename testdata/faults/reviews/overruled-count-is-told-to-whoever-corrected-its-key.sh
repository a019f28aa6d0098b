#!/usr/bin/env bash
# A323. Ana's recount lands. Cy corrects that row's species. Ben, who has heard of neither, recounts too, and the curator takes his row.
# Right (model-labelled): Ana hears that her 13 was overruled. Control: Cy corrects the note.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben cy
lands ana "UPDATE counts SET n = 13"
gives 0 cy sync; lands cy "UPDATE counts SET $(trigger && echo species || echo note) = 'Baetis'"
waits ben "UPDATE counts SET n = 14"
gives 0 office sync; gives 3 office review; finish office theirs; gives 0 office sync -m review
given "the count" "$(ask office "SELECT n FROM counts")" 14
gives 0 cy sync; echo "Cy hears: $(grep ^decided <<<"$out")"
gives 0 ana sync; echo "Ana hears: $(grep ^decided <<<"$out")"
grep -q ^decided <<<"$out" || wrong "Ana is not told"
