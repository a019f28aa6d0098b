#!/usr/bin/env bash
# R97, P60. The office deletes the bird with ring 5, which Ben corrects. Ana deletes it too, and gives its ring to a new bird. Her sync waits whole for another clash.
# The curator takes theirs for all, which brings the old bird back. No conflict row has shown Ana's bird.
# Right: it is still there, or a conflict row asks. Control: Ana is called Zoe, and so comes after Ben.
. "$(dirname "$0")/lib.sh"
trigger && name=ana || name=zoe
start "CREATE TABLE birds (id TEXT PRIMARY KEY, note TEXT, ring INTEGER UNIQUE); INSERT INTO birds VALUES ('old', 'a', 5);
  CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'a')" $name ben
rules hold backlog
lands office "DELETE FROM birds; UPDATE sites SET note = 'dry'"
waits $name "DELETE FROM birds; INSERT INTO birds VALUES ('new', 'b', 5); UPDATE sites SET note = 'wet'"
waits ben "UPDATE birds SET note = 'corrected'"
gives 3 office review
asked office "row_key LIKE '%new%'" && right "the review asks about the new bird"
must office resolve --theirs
asked office && right "it asks again"
want "the new bird" "$(ask office "SELECT count(*) FROM birds WHERE id = 'new'")" 1
