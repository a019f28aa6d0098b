#!/usr/bin/env bash
# T17. After Monday's backup Ana syncs a photo in a row that is held for review. The host is restored by the guide, from the office.
# Right: step 4, verify --remote, names the photo and exits 1, as docs/photos.md says.
# CONTROL=1: her row lands, and is not held.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, n INTEGER, photo FILE)" ana
save office "INSERT INTO visits VALUES ($(pick 1 2), 5, NULL)"
cp -r host backup
photo weir.jpg; $(pick clash save) ana "INSERT INTO visits VALUES (1, 6, attach('weir.jpg'))"
must on office sync
put_back backup
must on office remote recover; must on office sync
run on office verify --remote
((code == 1)) && right "the check fails"
wrong "verify --remote says ok, and names no photo, though the host has lost one that waits for review"
