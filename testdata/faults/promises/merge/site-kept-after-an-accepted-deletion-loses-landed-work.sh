#!/usr/bin/env bash
# A104. Cy's 5 herons and new sample land. Ann's stale deletion of the site waits, and is taken. Later Bob's stale 1 heron waits,
# and is taken too. Right: the site has 16 herons and both samples. Control: Ann has heard of Cy's work, so her deletion lands at once.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob cy
save cy "UPDATE sites SET herons = herons + 5 WHERE code = 'A'; INSERT INTO samples VALUES ('S2', 'A', 7)"
if triggered; then clash ann "DELETE FROM sites WHERE code = 'A'"; answers theirs; else hears ann; save ann "DELETE FROM sites WHERE code = 'A'"; fi
clash bob "UPDATE sites SET herons = herons + 1 WHERE code = 'A'"
answers theirs
want "the site" "$(ask office "SELECT herons || ' ' || (SELECT group_concat(label, ' ') FROM samples) FROM sites WHERE code = 'A'")" "16 S1 S2"
