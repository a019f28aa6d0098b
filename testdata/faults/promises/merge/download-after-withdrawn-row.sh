#!/usr/bin/env bash
# A201. One row of Ann's download waits, and she withdraws it. Bob deletes another, and she imports the download again.
# Right: the withdrawn row comes in, and the deleted one stays out. Control: the office rejects what waits.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
printf 'label,site,mayflies\nS2,A,1\nS3,B,2\nS4,A,3\n' >d.csv
edit bob "DELETE FROM sites WHERE code = 'B'"; slip=$(last bob); hears bob
must on ann import samples "$PWD/d.csv" --source f; exits 3 on ann sync -m Monday; hears office
if triggered; then must on ann revert "origin/$(waiting)"; else must on office review --reject "$(waiting)" -m no; fi
hears office ann bob; must on bob revert "$slip"; save bob "DELETE FROM samples WHERE label='S4'"; hears ann
must on ann import samples "$PWD/d.csv" --source f
want "the rows" "$(ask ann "SELECT group_concat(label,'') FROM samples")" S1S2S3
