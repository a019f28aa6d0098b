#!/usr/bin/env bash
# Under 0.3.0 Ben attaches a photo to a TEXT column, and deletes the original. His sync says `saved`, and never sends it (N1).
# He upgrades, and as the changelog says, syncs before he frees space. It needs $UNFIXED.
# Expected: the only copy is still on his laptop, or is on the host. CONTROL=1: the column is a FILE.
. "$(dirname "$0")/../lib.sh"
own_settings
P=${UNFIXED:?give a build of 62ddca3f}
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo $(control && echo FILE || echo TEXT))"; cloned ben
photo weir.jpg 50000; send ben "INSERT INTO visits VALUES (1, attach('$W/weir.jpg'))"; rm weir.jpg
copies() { find ben/.tabletrail/files host -type f -size +40k | wc -l; }
(($(copies) > 0)) || exit 2
P=
must on office sync; on ben sync; on ben gc; on ben files drop; on ben sync
want "a copy is left" "$(($(copies) > 0))" 1
