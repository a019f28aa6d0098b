# Y91. The office corrects a default's spelling and a visit's key. Ben's new count under that visit makes both tables clash whole. The control keeps the key.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id TEXT PRIMARY KEY); INSERT INTO visits VALUES ('V1'), ('V2');
  CREATE TABLE counts (visit TEXT REFERENCES visits ON UPDATE CASCADE, species TEXT, n COUNTER, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES ('V1', 'mayfly', 10), ('V2', 'mayfly', 50)" ben
save office "ALTER TABLE counts ADD method TEXT DEFAULT 'kik'"
save office "ALTER TABLE counts ALTER method SET DEFAULT 'kick'; UPDATE counts SET method = 'kick'"
! triggered || save office "UPDATE visits SET id = 'V9' WHERE id = 'V1'"
edit ben "INSERT INTO counts VALUES ('V1', 'stonefly', 4); UPDATE counts SET n = n + 1 WHERE visit = 'V2'"
run on ben sync
must on office sync; run on office review; run on office resolve --ours; must on office sync -m "The present default"
want "the counts" "$(ask office "SELECT n, method FROM counts ORDER BY n")" "4,kick 10,kick 51,kick"
