#!/usr/bin/env bash
# An export adds or deletes a row as the table already has, beside a real edit. Ben imports it, and then takes that back.
# Right: Ana's import of the file asks, and a separate copy still comes in.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO s VALUES (1, 111), (2, 222), (3, 333)" ana ben
# check EDIT SQL BACK: the edit of the file, the same in SQL, and what takes it back.
check() {
  rm -f s.csv
  quiet ana export s "$W/s.csv" || exit 2
  sed -e 's/^1,/1,1/' -e "$1" s.csv >first.csv
  sed s/,333,/,7,/ s.csv >second.csv
  work ben "$2"
  on ben import --replace s "$W/first.csv" && on ben sync -m Import || exit 1
  work ben "$3"
  quiet ana sync
  want "questions" "$(on ana import --replace s "$W/first.csv" 2>&1 | grep -c 'has been taken back since')" 1
  on ana import --replace s "$W/second.csv" --same-as none || exit 1
  want "the other rows" "$(ask ana "SELECT n FROM s WHERE id > 1 ORDER BY id")" "222 7"
  quiet ana restore s || exit 2
}
check /^2,/d "DELETE FROM s WHERE id = 2" "INSERT INTO s VALUES (2, 222)"
check '$a4,444,' "INSERT INTO s VALUES (4, 444)" "DELETE FROM s WHERE id = 4"
