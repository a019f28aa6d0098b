#!/usr/bin/env bash
# The office deletes the bird with ring 1, which Ana corrects. The office and Ben then each give ring 1 to a new bird.
# Ana's and Ben's rows wait, and the curator takes theirs for all. That brings Ana's bird back, and only one bird can have the ring.
# Expected: Ana's bird is there, or a conflict row asks again. No conflict row showed her bird against Ben's.
# CONTROL=1: the new birds get ring 2.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE birds (id TEXT PRIMARY KEY, note TEXT, ring INTEGER UNIQUE); INSERT INTO birds VALUES ('old', 'a', 1)" ana ben
ring=1; [ -z "$CONTROL" ] || ring=2
work office "DELETE FROM birds"
quiet ben sync || exit 2
work office "INSERT INTO birds VALUES ('office', 'o', $ring)"
work ana "UPDATE birds SET note = 'corrected'"
work ben "INSERT INTO birds VALUES ('ben', 'b', $ring)"
quiet office review; [ $? = 3 ] || exit 2
on office resolve --theirs
[ "$(ask office "SELECT count(*) FROM trail_conflicts")" = 0 ] || { echo "it asks again, which is right"; exit 0; }
want "Ana's bird" "$(ask office "SELECT note FROM birds WHERE id = 'old'")" corrected
