#!/usr/bin/env bash
# In one commit the office deletes the weir's first sample, and adds a second with a jar. Ben moves the first to the marsh.
# The conflict row shows the two samples as one row's sides, and the curator takes theirs.
# Expected: the jar never belongs to the first sample. If that answer is refused, both keeps the two samples.
# CONTROL=1: the second sample comes in a later commit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE samples (site TEXT, id INTEGER, tag TEXT, PRIMARY KEY (site, id));
  CREATE TABLE jars (id INTEGER PRIMARY KEY, site TEXT, sample INTEGER, FOREIGN KEY (site, sample) REFERENCES samples ON UPDATE CASCADE);
  INSERT INTO samples VALUES ('weir', 1, 'first')" ben
on office sql "DELETE FROM samples" >/dev/null || exit 2
[ -z "$CONTROL" ] || quiet office sync -m work
work office "INSERT INTO samples VALUES ('weir', 2, 'second'); INSERT INTO jars VALUES (1, 'weir', 2)"
work ben "UPDATE samples SET site = 'marsh'"
quiet office review; [ $? = 3 ] || exit 2
on office resolve --theirs || on office sql "UPDATE trail_conflicts SET take = 'both'"
want "conflict rows" "$(ask office "SELECT count(*) FROM trail_conflicts")" 0
want "the jar's sample" "$(ask office "SELECT tag FROM jars JOIN samples ON jars.site = samples.site AND sample = samples.id")" second
want "samples" "$(ask office "SELECT tag FROM samples ORDER BY 1")" "first second"
