#!/usr/bin/env bash
# Monday's backup is restored, and the host is recovered. Later that host is lost for good, and the same backup is restored at a new address.
# Expected: `remote set`, the guide's first command, works, or else exits 1 and leaves the address as it was.
# CONTROL=1: the host was never recovered.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY)"; cp -r host backup
send office "INSERT INTO counts VALUES (1)"
control || { rm -r host; cp -r backup host; must on office remote recover; must on office sync; }
rm -r host; cp -r backup second
on office remote set origin "$W/second"; code=$?
((code == 1)) || exit 0
want "remotes with the new address, after exit 1" "$(on office remote | grep -c second)" 0
