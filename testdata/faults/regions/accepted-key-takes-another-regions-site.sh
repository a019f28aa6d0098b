#!/usr/bin/env bash
# Ana, in the north, adds a site under a key that the south has, and the office accepts what waits.
# Expected: the south's count stays at the south's site. Control: her key is free.
. "$(dirname "$0")/../lib.sh"
own_settings
two_regions
send ana "INSERT INTO sites VALUES ($(pick 3 4), 'pond', 'north')"
step office exchange
for branch in $(on office review --list | grep -o '^review/[^ ]*'); do runs office review --accept "$branch"; done
want "the site of the south's count" "$(ask office "SELECT name, region FROM counts JOIN sites ON sites.id = site WHERE counts.id = 3")" ford,south
