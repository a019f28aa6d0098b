#!/usr/bin/env bash
# A105. Ann and Bob enter the same sample, each with a count of their own. Cy deletes the site. Ann adds 1 to her count and Bob 10
# to both, and those wait. Right: theirs, with --add where that works, gives 12 and 11. Control: only Ann enters the sample.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE counts (sample TEXT REFERENCES samples ON UPDATE CASCADE ON DELETE CASCADE, taxon TEXT, n COUNTER, PRIMARY KEY (sample, taxon))" ann bob cy
sample="INSERT INTO samples VALUES ('S3', 'A', 1);"
save ann "$sample INSERT INTO counts VALUES ('S3', 'x', 1)"
triggered || hears bob
save bob "$(pick "$sample" "") INSERT INTO counts VALUES ('S3', 'y', 1)"
hears cy; save cy "DELETE FROM sites WHERE code = 'A'"
clash ann "UPDATE counts SET n = n + 1"
clash bob "UPDATE counts SET n = n + 10"
hears office; exits 3 on office review
run on office resolve --theirs --where "their_author LIKE 'ann%'"
for _ in 1 2 3; do run on office conflicts; run on office resolve --add; run on office resolve --theirs; done
must on office sync -m review
want "the counts" "$(ask office "SELECT group_concat(n, ' ') FROM counts")" "12 11"
