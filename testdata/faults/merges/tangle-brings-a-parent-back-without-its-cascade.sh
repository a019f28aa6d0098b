#!/usr/bin/env bash
# Ana deletes the weir and its sample, whose jar goes by cascade. Ben replaces the weir's row, which gives a tangle.
# His side and the base bring the sample back, and so must bring its jar, whoever syncs first. Control: Ben corrects the sample.
. "$(dirname "$0")/../lib.sh"
for story in "ana ben theirs" "ana ben base" "ben ana ours" "ben ana base"; do
  read -r first second side <<<"$story"
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE samples (site INTEGER REFERENCES sites (id), id INTEGER, note TEXT, PRIMARY KEY (site, id));
    CREATE TABLE jars (id INTEGER PRIMARY KEY, site INTEGER, sample INTEGER, FOREIGN KEY (site, sample) REFERENCES samples ON DELETE CASCADE);
    INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh'); INSERT INTO samples VALUES (1, 1, NULL); INSERT INTO jars VALUES (1, 1, 1)" ana ben
  edit ana "DELETE FROM samples; DELETE FROM sites WHERE id = 1"
  edit ben "$(pick "REPLACE INTO sites VALUES (1, 'old weir')" "UPDATE samples SET note = 'dry'")"
  must on "$first" sync; clashing "$second" sync; must on office sync; clashing office review
  for _ in 1 2; do enter office "UPDATE trail_conflicts SET take = '$side'"; done # the control's sample then asks for its site
  must on office sync -m review
  gives office "SELECT (SELECT count(*) FROM samples), (SELECT count(*) FROM jars)" 1,1
done
