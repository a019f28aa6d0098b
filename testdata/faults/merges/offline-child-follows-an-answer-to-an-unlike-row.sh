#!/usr/bin/env bash
# P45. In one commit the office deletes the weir's first sample, and adds an unrelated second. Ben moves the first to the marsh.
# The curator takes theirs. Meanwhile Cy, who is offline, has added a jar to the second sample.
# Expected: the jar never belongs to the first sample. Control: the second sample comes in a later commit.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE samples (site TEXT, id INTEGER, tag TEXT, PRIMARY KEY (site, id));
  CREATE TABLE jars (id INTEGER PRIMARY KEY, site TEXT, sample INTEGER, FOREIGN KEY (site, sample) REFERENCES samples ON UPDATE CASCADE);
  INSERT INTO samples VALUES ('weir', 1, 'first')" ben cy
$(pick enter edit) office "DELETE FROM samples"
send office "INSERT INTO samples VALUES ('weir', 2, 'second')"
must on cy sync
edit cy "INSERT INTO jars VALUES (1, 'weir', 2)"
edit ben "UPDATE samples SET site = 'marsh'"
clashing ben sync
clashing office review
on office resolve --theirs || must on office resolve --both
must on office sync -m review
lands_or_waits cy "SELECT tag FROM jars JOIN samples ON jars.site = samples.site AND sample = samples.id" second
