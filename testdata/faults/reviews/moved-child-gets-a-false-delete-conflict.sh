#!/usr/bin/env bash
# The office loads its sites and samples afresh. That respells site 1, and moves sample 1 from there to site 2. Ben edits sample 2.
# His side of the tangle leaves a delete conflict over sample 1, which nobody deleted. It shows no row as ours, though the table has it.
# `resolve --theirs` then exits 1 each time, with "another row has id = 1 by now". `resolve --ours` finishes, and keeps the row.
# Right: no conflict row says that ours lacks a row which is there, and `resolve --theirs` finishes.
# Control: sample 1 stays at site 1.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, jar INTEGER);
  INSERT INTO sites VALUES (1, 'weir'), (2, 'ford'); INSERT INTO samples VALUES (1, 1, 10), (2, 1, 20)" ben
site=2; triggered || site=1
save office "DELETE FROM samples; DELETE FROM sites; INSERT INTO sites VALUES (1, 'Weir'), (2, 'ford'); INSERT INTO samples VALUES (1, $site, 10), (2, 1, 20)"
clash ben "UPDATE samples SET jar = 25 WHERE id = 2"
must on office sync; exits 3 on office review
on office resolve --theirs; on office conflicts
false_rows=$(ask office "SELECT count(*) FROM trail_conflicts WHERE kind = 'delete' AND ours IS NULL AND row_key IN (SELECT json_array(id) FROM samples)")
on office resolve --theirs; code=$?
want "conflict rows that show a present row as deleted" "$false_rows" 0
want "the exit code of resolve --theirs" $code 0
must on office sync -m review
want samples "$(ask office 'SELECT * FROM samples')" "1,$site,10 2,1,25"
