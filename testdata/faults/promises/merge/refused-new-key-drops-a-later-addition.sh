#!/usr/bin/env bash
# A80. Ann corrects a site's code. Cy hears, and adds 5 to its 10 herons. Bob's stale correction of its name waits, and is taken.
# Right: 15 herons, or a question about them. Control: Ann corrects its name, and not its code.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob cy
adds() { hears cy; save cy "UPDATE sites SET herons = herons + 5 WHERE name = 'weir'"; hears ann; }
triggered || adds
save ann "UPDATE sites SET $(pick code name) = 'A2' WHERE code = 'A'"
! triggered || adds
clash bob "UPDATE sites SET name = 'old weir' WHERE code = 'A'"
hears office; exits 3 on office review
must on office sql "UPDATE trail_conflicts SET take = 'theirs'"
[ "$(ask office "SELECT count(*) FROM trail_conflicts WHERE column_name = 'herons'")" = 0 ] || right "it asks"
want "the herons" "$(ask office "SELECT herons FROM sites WHERE name = 'old weir'")" 15
