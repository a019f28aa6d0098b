#!/usr/bin/env bash
# Both renumber a site, and both set its plot's count. The curator adds 100 to that count. She takes their number, which the plot's key
# follows, and then ours for the count. Right: the count is 112. Today it is 12. Control: she takes our number.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (1);
  CREATE TABLE plots (site INT REFERENCES sites ON UPDATE CASCADE, k INT, n COUNTER, PRIMARY KEY (site, k)); INSERT INTO plots VALUES (1, 1, 10)" ana
save office "UPDATE sites SET id = 2; UPDATE plots SET n = 12"
clash ana "UPDATE sites SET id = 3; UPDATE plots SET n = 13"
exits 3 on office review
must on office sql "UPDATE plots SET n = n + 100"
triggered && side=theirs || side=ours
cleanly_refused 'by hand' office resolve --$side --table sites && right "the answer is refused"
finish office ours
want "the count" "$(ask office "SELECT n FROM plots")" 112
