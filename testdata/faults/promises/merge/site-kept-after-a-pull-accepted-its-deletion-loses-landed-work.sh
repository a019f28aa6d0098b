#!/usr/bin/env bash
# A192. Cy's work at a site lands. The office has deleted the site, pulls, and answers for its deletion. Then it takes Bob's addition.
# Right: 16 herons and both samples, as after a review. Control: the office syncs, and gives that answer in a review.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" bob cy
save cy "UPDATE sites SET herons = herons + 5 WHERE code = 'A'; INSERT INTO samples VALUES ('S2', 'A', 7)"
edit office "DELETE FROM sites WHERE code = 'A'"
if triggered; then
  exits 3 on office pull; must on office resolve --ours
else
  exits 3 on office sync; exits 3 on office review; must on office resolve --theirs
fi
must on office sync -m answer
clash bob "UPDATE sites SET herons = herons + 1 WHERE code = 'A'"; answers theirs
want "the site" "$(ask office "SELECT herons || ' ' || (SELECT group_concat(label, ' ') FROM samples) FROM sites WHERE code = 'A'")" "16 S1 S2"
