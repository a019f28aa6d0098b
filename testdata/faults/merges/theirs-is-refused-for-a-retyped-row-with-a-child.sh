#!/usr/bin/env bash
# P40. The office corrects a sample's note. In one commit Ben deletes that sample, types it in under another number, and adds a jar to it.
# Expected: resolve --theirs gives Ben's sample and his jar. Control: the jars' table has a name that sorts after samples.
. "$(dirname "$0")/../lib.sh"
jars=$(pick jars vials)
start "CREATE TABLE samples (site TEXT, id INTEGER, note TEXT, PRIMARY KEY (site, id));
  CREATE TABLE $jars (id INTEGER PRIMARY KEY, site TEXT, sample INTEGER, FOREIGN KEY (site, sample) REFERENCES samples);
  INSERT INTO samples VALUES ('weir', 1, 'first')" ben
send office "UPDATE samples SET note = 'corrected'"
edit ben "DELETE FROM samples; INSERT INTO samples VALUES ('weir', 2, 'first'); INSERT INTO $jars VALUES (1, 'weir', 2)"
clashing ben sync
clashing office review
on office resolve --theirs || wrong "resolve --theirs is refused"
gives office "SELECT * FROM samples" weir,2,first
gives office "SELECT * FROM $jars" 1,weir,2
