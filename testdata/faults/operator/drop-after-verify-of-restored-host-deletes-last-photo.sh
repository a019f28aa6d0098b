#!/usr/bin/env bash
# O2, P73, P89. The host is restored from a backup that lacks Ben's photo. His `verify --remote` says that it has lost changes, and he
# then runs `files drop`. Right: the photo stays, and is put back after the recovery. Control: a sync tells him, in place of the check.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ben
cp -r host backup; photo weir.jpg 50000; send ben "UPDATE visits SET photo = attach('$W/weir.jpg')"
cp -r backup restored; rm -rf host; mv restored host
if control; then heard=$(on ben sync 2>&1); else heard=$(on ben verify --remote 2>&1); fi
grep -q 'has lost changes' <<<"$heard" || { echo "set-up broke: $heard"; exit 2; }
on ben files drop
must on ben remote recover origin; on ben sync
cloned fresh; on fresh sql "SELECT writefile('$W/out.jpg', photo) FROM visits"
cmp weir.jpg out.jpg || exit 1
