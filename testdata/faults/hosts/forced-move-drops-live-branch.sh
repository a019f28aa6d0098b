#!/usr/bin/env bash
# The branch "trial" is deleted. Ben later shares "season1", which names an earlier commit of main. The home dies, and the office, which has not
# fetched since, names an empty host with --force. Ben goes there and syncs. Expected: his branch is put back. CONTROL=1: "trial" is never deleted.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ben
must on ben branch season1
save office "INSERT INTO t VALUES (1, 'season 2')"
must on office switch -c trial; save office "INSERT INTO t VALUES (2, 'trial')"; must on office switch main
triggered && must on office push --delete origin trial
must on office sync
must on ben push origin season1; must on ben sync
rm -rf host; must on office remote add second "$W/second"
quiet office remote home second --force || { must on office sync second; must on office remote home second --force; }
must on ben remote set origin "$W/second"; does ben sync
look "$W/second"; runs new sql --at origin/season1 "SELECT count(*) FROM t"
((code == 0)) || wrong "the new home lacks Ben's branch"
