#!/usr/bin/env bash
# A101. Samples and jars are locked. The office deletes a site. Cy hasn't heard, deletes its samples and empties its jar's site. Bob's edit of the site is taken.
# Right: the curator can keep one sample and let the other go, and the jar has its site.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE jars (id TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE SET NULL);
  INSERT INTO samples VALUES ('S2', 'A', 30); INSERT INTO jars VALUES ('J1', 'A')" bob cy
rules locked samples,jars; hears bob cy
save office "DELETE FROM sites WHERE code = 'A'"
save cy "DELETE FROM samples; UPDATE jars SET site = NULL"
clash bob "UPDATE sites SET depth = 3 WHERE code = 'A'"
hears office; exits 3 on office review
run on office resolve --theirs --table sites
want "the questions" "$(ask office "SELECT table_name FROM trail_conflicts")" "jars samples samples"
run on office resolve --ours --table samples --where "label = 'S1'"
must on office resolve --theirs --table samples; must on office resolve --theirs --table jars
must on office sync -m review
want "the samples" "$(ask office "SELECT group_concat(label) FROM samples")" S2
want "the jar's site" "$(ask office "SELECT site FROM jars")" A
