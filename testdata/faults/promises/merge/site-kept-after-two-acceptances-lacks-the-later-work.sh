#!/usr/bin/env bash
# A192. Dee accepts Ann's stale deletion of a site. More of Cy's work lands before she syncs, so her review waits, and the office
# accepts that. Then it takes Bob's addition. Right: 16 herons and both samples. Control: all of Cy's work lands before Dee's review.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob cy dee
MORE="UPDATE sites SET herons = herons + 3 WHERE code = 'A'; INSERT INTO samples VALUES ('S2', 'A', 7)"
save cy "UPDATE sites SET herons = herons + 2 WHERE code = 'A'"
clash ann "DELETE FROM sites WHERE code = 'A'"
triggered || save cy "$MORE"
hears dee; exits 3 on dee review; must on dee resolve --theirs; must on dee commit -m review
if triggered; then save cy "$MORE"; exits 3 on dee sync; answers theirs; else hears dee; fi
clash bob "UPDATE sites SET herons = herons + 1 WHERE code = 'A'"; answers theirs
want "the site" "$(ask office "SELECT herons || ' ' || (SELECT group_concat(label, ' ') FROM samples) FROM sites WHERE code = 'A'")" "16 S1 S2"
