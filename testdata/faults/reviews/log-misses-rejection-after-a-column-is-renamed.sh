#!/usr/bin/env bash
# L13. Ben's note waits against the office's. The office renames that column, and then turns his note down with ours.
# Right: `log` marks his commit as rejected. Today it has no mark, and looks landed. Control: the column keeps its name.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (species TEXT PRIMARY KEY, note TEXT); INSERT INTO finds VALUES ('mayfly', '-')" ben
save office "UPDATE finds SET note = 'office'"; MESSAGE="His note" clash ben "UPDATE finds SET note = 'ben'"
triggered && save office "ALTER TABLE finds RENAME COLUMN note TO remark"
exits 3 on office review; must on office resolve --ours; must on office sync -m review
given "the row" "$(ask office "SELECT * FROM finds")" mayfly,office
want "marks on his commit" "$(on office log | grep 'His note' | grep -c rejected)" 1
