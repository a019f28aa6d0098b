#!/usr/bin/env bash
# Ana rebuilds the table, and calls the count herons instead of n. Ben corrects one site's name. Taking his side may bring
# back his table or keep her counts, or be refused. It must not leave a table in which every count is gone.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10), (2, 'marsh', 20)" ana ben
send ana "CREATE TABLE next (id INTEGER PRIMARY KEY, name TEXT, $(pick herons n) COUNTER, note TEXT);
  INSERT INTO next SELECT *, NULL FROM sites; DROP TABLE sites; ALTER TABLE next RENAME TO sites"
edit ben "UPDATE sites SET name = 'old weir' WHERE id = 1"
quiet ben sync; must on office sync
quiet office review || try office resolve --theirs
on office export sites - | grep '^2,marsh.*,20' || wrong "the marsh's count is gone: $(ask office "SELECT * FROM sites")"
