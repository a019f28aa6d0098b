#!/usr/bin/env bash
# P70, P73, P89. The host is restored from a backup that lacks Ben's photo, which he has since replaced. The office adds the remote again, and its
# sync puts his commits back. He adds it again too, fetches, cleans up and syncs. Right: the earlier photo is put back. Control: he doesn't fetch first.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ben; cp -a host backup
photo weir.jpg 50000; send ben "UPDATE visits SET photo = attach('$W/weir.jpg')"
photo sharper.jpg 50000; send ben "UPDATE visits SET photo = attach('$W/sharper.jpg')"; must on office sync
cp -a backup restored; rm -rf host; mv restored host
must on office remote remove origin; must on office remote add origin "$W/host"; must on office sync
must on ben remote remove origin; must on ben remote add origin "$W/host"; control || { must on ben fetch; must on ben gc; }
on ben sync
cloned fresh; on fresh sql --at HEAD~1 "SELECT writefile('$W/out.jpg', photo) FROM visits"
cmp weir.jpg out.jpg || exit 1
