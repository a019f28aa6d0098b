#!/usr/bin/env bash
# Q105. Ana deletes a site. Ben edits it, and Cy adds a sample there. Both wait, and the review has a conflict row for each.
# Right (model-labelled): Cy is not told both what was chosen for his sample and that it needed no answer. Control: Ben edits nothing.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO sites VALUES (1, 12);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE ON UPDATE CASCADE)" ana ben cy
lands ana "DELETE FROM sites"
if trigger; then waits ben "UPDATE sites SET n = 9"; fi
waits cy "INSERT INTO samples VALUES (3, 1)"
gives 0 office sync; gives 3 office review; conflicts office; finish office theirs; gives 0 office sync -m review
gives 0 cy sync; echo "$out"
! { grep -q 'decided: samples' <<<"$out" && grep -q 'needed no answer' <<<"$out"; } || wrong "Cy is told of an answer, and that none was needed"
