#!/usr/bin/env bash
# In one commit of 0.4.0, Ben deletes the weir and types the ford in under its key. After the upgrade, Ana writes a note at the weir.
# Expected: her note waits, and is not on the ford. Control: he corrects the name with UPDATE or an upsert, and her note lands.
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
ford="INTO sites VALUES (1, 'ford', NULL)"
ways=("DELETE FROM sites WHERE id = 1; INSERT $ford" "REPLACE $ford") sites="ford, marsh,wet" branches=1
if control; then
  ways=("UPDATE sites SET name = 'ford' WHERE id = 1" "INSERT $ford ON CONFLICT DO UPDATE SET name = 'ford'") sites="ford,deep marsh,wet" branches=0
fi
for way in "${ways[@]}"; do
  rm -rf host office ana ben settings; P=$OLD4
  curated_survey "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'marsh', NULL)"
  cloned ana ben
  send ben "$way"
  upgrade; send office "CREATE TABLE nets (id INTEGER PRIMARY KEY)"
  must on ana sql "UPDATE sites SET note = iif(id = 1, 'deep', 'wet')"; must on ana commit -m notes
  sends ana; sends office
  want "the sites" "$(ask office "SELECT name, note FROM sites")" "$sites"
  want "the branches that wait" "$(waiting | wc -l)" $branches
done
