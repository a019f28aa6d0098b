#!/usr/bin/env bash
# A53. Cy's +5 on 10 herons lands. Ann hears, and corrects the site's code. Bob's stale correction of its name waits, and is taken.
# Right: 15 herons, once any counts that clash are added up. Control: Ann deletes the site instead, after which the same answer gives 15.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob cy
save cy "UPDATE sites SET herons = herons + 5 WHERE code = 'A'"
hears ann
save ann "$(pick "UPDATE sites SET code = 'A2'" "DELETE FROM sites") WHERE code = 'A'"
clash bob "UPDATE sites SET name = 'old weir' WHERE code = 'A'"
hears office; exits 3 on office review
must on office resolve --theirs; must on office resolve --add; must on office sync -m review
run on cy sync
want "the herons" "$(ask office "SELECT herons FROM sites WHERE name = 'old weir'")" 15
