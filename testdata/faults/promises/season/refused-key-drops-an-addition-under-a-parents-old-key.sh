# A160. Cy adds 5 to a count, and Ann corrects its species and its visit's key. Taking Bob's stale remark must not drop the 5. The control keeps the visit's key.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE visits (id TEXT PRIMARY KEY); INSERT INTO visits VALUES ('V1');
  CREATE TABLE counts (visit TEXT REFERENCES visits ON UPDATE CASCADE, species TEXT, n COUNTER, remark TEXT, PRIMARY KEY (visit, species));
  INSERT INTO counts VALUES ('V1', 'midge', 30, NULL)" ann bob cy
save cy "UPDATE counts SET n = n + 5"
must on ann sync; save ann "UPDATE counts SET species = 'gnat'"
! triggered || save ann "UPDATE visits SET id = 'V9'"
clash bob "UPDATE counts SET remark = 'small'"
must on office sync; exits 3 on office review
must on office resolve --theirs; run on office resolve --add; must on office sync -m review
want "the count" "$(ask office "SELECT species, n, remark FROM counts")" midge,35,small
