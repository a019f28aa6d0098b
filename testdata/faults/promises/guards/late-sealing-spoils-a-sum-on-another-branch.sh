# G151. A side branch starts at an unsent commit that has a REAL. The sync of main seals that on both. The branch's sum must be right or refused.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, fee REAL); INSERT INTO nests VALUES (1, 1.5)" ana
triggered && save office "ALTER TABLE nests ALTER COLUMN fee TYPE PRIVATE(office, REAL)"
edit ana "INSERT INTO nests VALUES (2, 10)"
must on ana switch -c north; edit ana "INSERT INTO notes VALUES ('north')"; must on ana switch main
run on ana sync; must on ana switch north; run on ana sync; syncs office
for query in "office sql --at origin/north" "ana sql"; do
  run on $query "SELECT sum(fee) FROM nests" --format csv
  ((code != 0)) || want "the sum" "$(tail -n 1 <<<"$said" | tr -d '\r')" 11.5
done
