#!/usr/bin/env bash
# M200. A table is dropped and made again, and gets the same key, each in a commit. The history and the log show the deletion.
# CONTROL=1 deletes the row in place of the table.
. "$(dirname "$0")/../lib.sh"
step() { must on office sql "$2"; must on office commit -m "$1"; }
table="CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)"
alone "$table"
step first "INSERT INTO counts VALUES (1, 5)"
step gone "$(pick 'DROP TABLE counts' 'DELETE FROM counts')"
control || step remade "$table"
step second "INSERT INTO counts VALUES (1, 7)"
want "the history" "$(ask office "SELECT commit_message, commit_change FROM trail_history_counts ORDER BY 1")" "first,added gone,deleted second,added"
want "the log" "$(on office log --json --table counts --key 1 | jq -r '[.commits[].message] | join(" ")')" "second gone first"
