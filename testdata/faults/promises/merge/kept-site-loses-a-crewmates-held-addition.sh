#!/usr/bin/env bash
# A59. Bob's name for a site lands. On a stick, Cy gives it another name and adds 5 herons, and Ann then deletes it. Both wait at home.
# The curator answers ours. Right: Bob's name and 15 herons. Control: Ann deletes the other site.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob cy
for n in ann cy; do must on $n remote add stick "$PWD/usb"; must on $n sync stick; done
save bob "UPDATE sites SET name = 'old weir' WHERE code = 'A'"
save cy "UPDATE sites SET name = 'new weir', herons = herons + 5 WHERE code = 'A'" stick
must on ann sync stick
save ann "DELETE FROM sites WHERE code = '$(pick A B)'" stick
run on ann sync; ((code == 0 || code == 3)) || broke "$said"
answers ours
run on cy sync
want "the site" "$(ask office "SELECT name || ' ' || herons FROM sites WHERE code = 'A'")" "old weir 15"
