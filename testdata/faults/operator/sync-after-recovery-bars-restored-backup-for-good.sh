#!/usr/bin/env bash
# The host is backed up, and Eve then joins and syncs. The host is lost, and the curator restores the backup at a new address. `remote recover`
# tells her to "run sync here", so she does that before the guide's `remote home origin --force`.
# Expected: no honest work is accused, and the restored host becomes the home. CONTROL=1: she syncs only after naming the home.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY)"; joined ana
cp -r host backup
joined eve; send eve "INSERT INTO counts VALUES (1)"; must on office sync
rm -r host; cp -r backup second
must on office remote set origin "$W/second"; on office remote recover || exit 2
heard=$(control || on office sync 2>&1); echo "$heard"
on office remote home origin --force; want "the exit code of remote home" $? 0
want "accusations" "$(grep -c 'under the name' <<<"$heard")" 0
