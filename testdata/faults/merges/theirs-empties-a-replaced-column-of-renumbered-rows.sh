#!/usr/bin/env bash
# Ana copies the counts to a new column, drops the old one, and renumbers the sites. Ben corrects one site's name.
# Taking his side may bring back his table or keep her counts, or be refused. The marsh's count must not be gone.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO sites VALUES (1, 'weir', 10), (2, 'marsh', 20)" ana ben
send ana "ALTER TABLE sites ADD COLUMN herons INTEGER; UPDATE sites SET herons = n; $(pick "ALTER TABLE sites DROP COLUMN n;")
  UPDATE sites SET id = id + 11; UPDATE sites SET id = id - 10"
edit ben "UPDATE sites SET name = 'old weir' WHERE id = 1"
quiet ben sync; must on office sync
quiet office review || try office resolve --theirs
on office export sites - | grep 'marsh.*,20' || wrong "the marsh's count is gone: $(ask office "SELECT * FROM sites")"
