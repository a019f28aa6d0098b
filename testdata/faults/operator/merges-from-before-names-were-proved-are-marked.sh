#!/usr/bin/env bash
# While names are trusted, Ana's sync merges her work with Ben's. The curator then has names proved, and admits both laptops.
# Expected: `log` marks nothing as unproved, since "every commit is signed as it is made, also while names are trusted".
# CONTROL=1: Ana syncs before she edits, so that there is no merge.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY)"; cloned ana ben
send ben "INSERT INTO counts VALUES (1)"
control && must on ana sync
send ana "INSERT INTO counts VALUES (2)"
must on office sync; must on office rule names proved; must on office sync -m proved
want "authors that are marked until then" "$(on office log | grep unproved | grep -o '[a-z]*@example' | sort -u | paste -sd' ')" "ana@example ben@example"
must on office members admit --all; must on office sync
on office log
want "commits that are marked" "$(on office log | grep -c unproved)" 0
