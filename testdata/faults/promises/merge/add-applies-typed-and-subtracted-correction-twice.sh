#!/usr/bin/env bash
# A213. Somebody has added 50 herons to 10, in place of 5. Ann mends that by subtracting 45, and Bob by typing 15.
# The office answers the clash with resolve --add.
# Right: the clash stays open. Control: Ann types 15 too.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
save office "UPDATE sites SET herons = herons + 50 WHERE code = 'A'"; hears ann bob
save ann "UPDATE sites SET herons = $(pick "herons - 45" 15) WHERE code = 'A'"
clash bob "UPDATE sites SET herons = 15 WHERE code = 'A'"
hears office; exits 3 on office review
run on office resolve --add
want "the herons" "$(ask office "SELECT herons FROM sites WHERE code = 'A'")" 15
