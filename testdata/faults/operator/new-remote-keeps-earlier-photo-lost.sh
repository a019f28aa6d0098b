#!/usr/bin/env bash
# H13, P70, P73, P89. The host is restored from a backup that lacks Ben's photo, which he has since replaced. He adds the remote again,
# syncs, and empties his cache. Right: the earlier photo is put back too. Control: he runs `remote recover`, and keeps the remote.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ben; cp -a host backup
photo weir.jpg 50000; send ben "UPDATE visits SET photo = attach('$W/weir.jpg')"
photo sharper.jpg 50000; send ben "UPDATE visits SET photo = attach('$W/sharper.jpg')"
cp -a backup restored; rm -rf host; mv restored host
if control; then must on ben remote recover origin; else must on ben remote remove origin; must on ben remote add origin "$W/host"; fi
must on ben sync; on ben files drop; must on ben sync
cloned fresh; on fresh sql --at HEAD~1 "SELECT writefile('$W/out.jpg', photo) FROM visits"
cmp weir.jpg out.jpg || exit 1
