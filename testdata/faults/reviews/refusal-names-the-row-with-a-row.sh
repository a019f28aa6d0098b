#!/usr/bin/env bash
# In a table without a key, the curator edits a cell that clashes, and takes theirs. Right: the refusal can be read.
# Today it says "in finds, the row with a row was edited by hand". Control: the table has a key.
. "$(dirname "$0")/../lib.sh"
triggered && key= || key="PRIMARY KEY"
start "CREATE TABLE finds (species TEXT $key, seen INT); INSERT INTO finds VALUES ('mayfly', 10)" ana
save office "UPDATE finds SET seen = 12"
clash ana "UPDATE finds SET seen = 13"
exits 3 on office review; step office sql "UPDATE finds SET seen = 20"
cleanly_refused 'by hand' office resolve --theirs || wrong "the edit is undone"
[[ $said != *"row with a row"* ]] || wrong "the refusal names no row"
