#!/usr/bin/env bash
# Q105. Ana deletes a site. Ben edits it, and Cy adds a sample there. Both wait, and the review has a conflict row for each.
# Right (model-labelled): Cy is not told both what was chosen for his sample and that it needed no answer. Control: Ben edits nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO sites VALUES (1, 12);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE ON UPDATE CASCADE)" ana ben cy
save ana "DELETE FROM sites"
if triggered; then clash ben "UPDATE sites SET n = 9"; fi
clash cy "INSERT INTO samples VALUES (3, 1)"
must on office sync; exits 3 on office review; conflicts office; finish office theirs; must on office sync -m review
must on cy sync; echo "$said"
! { grep -q 'decided: samples' <<<"$said" && grep -q 'needed no answer' <<<"$said"; } || wrong "Cy is told of an answer, and that none was needed"
