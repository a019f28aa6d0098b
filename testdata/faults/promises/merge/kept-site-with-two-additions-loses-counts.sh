#!/usr/bin/env bash
# A40. A site has 10 herons, and Cy's +5 lands. Ann deletes the site. Bob's +3 and Dee's +1 wait, and the curator takes theirs in one review.
# Right: 19 herons. Control: Bob and Dee have heard from Cy.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob cy dee
save cy "UPDATE sites SET herons = herons + 5 WHERE code = 'A'"
hears ann; triggered || hears bob dee
save ann "DELETE FROM sites WHERE code = 'A'"
clash bob "UPDATE sites SET herons = herons + 3 WHERE code = 'A'"
clash dee "UPDATE sites SET herons = herons + 1 WHERE code = 'A'"
answers theirs
want "the herons" "$(ask office "SELECT herons FROM sites WHERE code = 'A'")" 19
