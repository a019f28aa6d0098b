#!/usr/bin/env bash
# A151. Ana adds 5 herons and syncs. She goes on in a backup from before that commit, corrects the site's code, and does that
# in a second backup too. Her work is so held twice. Right: `--add` doesn't count the 5 again. Control: there is no second backup.
. "$(dirname "$0")/../../lib.sh"
own_settings
# twice SQL: Ana syncs an edit, and commits it again in a backup.
twice() { must on ana sql "$1"; cp -r ana backup; on ana sync -m first >/dev/null 2>&1; mv ana "$(mktemp -dp .)"; mv backup ana; must on ana commit -m again; }
start "$SURVEY" ana
twice "UPDATE sites SET herons = herons + 5 WHERE code = 'A'"
MOVE="UPDATE sites SET code = 'C' WHERE code = 'A'"
if triggered; then twice "$MOVE"; else edit ana "$MOVE"; fi
exits 3 on ana sync
hears office; exits 3 on office review
run on office resolve --add
want "the herons" "$(ask office "SELECT herons FROM sites WHERE name = 'weir'")" 15
