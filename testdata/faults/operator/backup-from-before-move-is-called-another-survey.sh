#!/usr/bin/env bash
# The host is backed up on Monday, and the home is moved on Tuesday. On Wednesday the new home is lost. The curator puts Monday's files at
# a new address, and gives the four commands of docs/guides/backups.md, "Restoring at a new address".
# Expected: they work, and a new clone has Tuesday's row. CONTROL=1: the backup is made after the move.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY)"; send office "INSERT INTO counts VALUES (1)"
cp -r host backup
must on office remote add new "$W/second"; must on office sync new; must on office remote home new
must on office remote remove new; must on office remote set origin "$W/second"; must on office sync
control && { rm -r backup; cp -r second backup; }
send office "INSERT INTO counts VALUES (2)"
rm -r host second; cp -r backup third
on office remote set origin "$W/third"; want "the exit code of remote set" $? 0
on office remote recover; on office remote home origin --force; on office sync
must as eve clone "$W/third" eve
want "the rows of a new clone" "$(ask eve "SELECT id FROM counts")" "1 2"
