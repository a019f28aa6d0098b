#!/usr/bin/env bash
# R97, P60. The office deletes the bird with ring 5, which Ben corrects. Ana deletes it too, and gives its ring to a new bird. Her sync waits whole for another clash.
# The curator takes theirs for all, which brings the old bird back. No conflict row has shown Ana's bird.
# Right: it is still there, or a conflict row asks. Control: Ana is called Zoe, and so comes after Ben.
. "$(dirname "$0")/../lib.sh"
triggered && name=ana || name=zoe
start "CREATE TABLE birds (id TEXT PRIMARY KEY, note TEXT, ring INTEGER UNIQUE); INSERT INTO birds VALUES ('old', 'a', 5);
  CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'a')" $name ben
set_rules hold backlog
save office "DELETE FROM birds; UPDATE sites SET note = 'dry'"
clash $name "DELETE FROM birds; INSERT INTO birds VALUES ('new', 'b', 5); UPDATE sites SET note = 'wet'"
clash ben "UPDATE birds SET note = 'corrected'"
exits 3 on office review
asked office "row_key LIKE '%new%'" && right "the review asks about the new bird"
does office resolve --theirs
asked office && right "it asks again"
want "the new bird" "$(ask office "SELECT count(*) FROM birds WHERE id = 'new'")" 1
