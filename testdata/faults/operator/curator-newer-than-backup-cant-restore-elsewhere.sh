#!/usr/bin/env bash
# The host is backed up, and Dev is then made a curator. The host is lost, and he restores the backup at a new address, with the four commands of
# docs/guides/backups.md. Expected: they work, and Ana's next sync there is in the survey. CONTROL=1: the backup is made after he became a curator.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY)"; joined ana dev; send dev "INSERT INTO counts VALUES (1)"; must on office sync
control || cp -r host backup
must on office rule curators office@example.org,dev@example.org; must on office sync -m curators; must on dev sync
control && cp -r host backup
send dev "INSERT INTO counts VALUES (2)"
rm -r host; cp -r backup second
must on dev remote set origin "$W/second"; must on dev remote recover
on dev remote home origin --force; want "the exit code of remote home" $? 0
must on dev sync
must on ana remote set origin "$W/second"; must on ana sql "INSERT INTO counts VALUES (3)"
want "Ana's sync is at home" "$(field home "$(on ana sync -m work --json 2>/dev/null)")" True
