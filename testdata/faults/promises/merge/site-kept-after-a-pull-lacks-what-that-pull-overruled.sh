#!/usr/bin/env bash
# Beside A192. Ann pulls, and lets her own addition go with the deleted site. Right: it stays out when the site is kept for Bob's.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob cy
save cy "DELETE FROM sites WHERE code = 'A'"
edit ann "UPDATE sites SET herons = herons + 100 WHERE code = 'A'"; exits 3 on ann pull; must on ann resolve --theirs; must on ann sync -m answer
clash bob "UPDATE sites SET herons = herons + 1 WHERE code = 'A'"; answers theirs
want "the herons" "$(ask office "SELECT herons FROM sites WHERE code = 'A'")" 11
