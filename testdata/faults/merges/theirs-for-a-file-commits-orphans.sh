#!/usr/bin/env bash
# An export comes back without the weir, which has a sample. Meanwhile the weir was renumbered, and got another sample.
# The import or the answer may be refused, or the samples may go. No sample may be committed without its site.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE samples (site INTEGER REFERENCES sites (id) ON UPDATE CASCADE, jar INTEGER, PRIMARY KEY (site, jar));
  INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh'); INSERT INTO samples VALUES (1, 1)" ana
must on ana export sites "$W/sites.csv"
sed -i "/,$(pick weir marsh)/d" sites.csv
send ana "UPDATE sites SET id = 5 WHERE id = 1; INSERT INTO samples VALUES (5, 2)"
on ana import sites "$W/sites.csv" --replace
[ $? != 3 ] || try ana resolve --theirs
try ana sync -m "The file"
must on office sync
gives office "SELECT count(*) FROM samples WHERE site NOT IN (SELECT id FROM sites)" 0
