#!/usr/bin/env bash
# A41. A site has 10 herons, and Cy's +5 lands. Ann deletes the site, and the curator keeps it for Bob's +3. Then Dee's +1 arrives.
# Right: it lands, since all have only added, and there are 19. Control: Bob has heard from Cy.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob cy dee
save cy "UPDATE sites SET herons = herons + 5 WHERE code = 'A'"
hears ann; triggered || hears bob
save ann "DELETE FROM sites WHERE code = 'A'"
clash bob "UPDATE sites SET herons = herons + 3 WHERE code = 'A'"
answers theirs
edit dee "UPDATE sites SET herons = herons + 1 WHERE code = 'A'"
run on dee sync; hears office
want "the exit code, and the herons" "$code $(ask office "SELECT herons FROM sites WHERE code = 'A'")" "0 19"
