#!/usr/bin/env bash
# A212. Ann imports a sheet into a table without a key. The office gives that table a key of UUIDs.
# Ann imports the very same file again.
# Right: the import asks. Control: the new column is not made the key.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', 'owl', 1)" ann bob
save office "CREATE TABLE seen (site TEXT, species TEXT, n INTEGER)"; hears ann
{ echo site,species,n; for i in $(seq 20); do echo "A,sp$i,$i"; done; } >sheet.csv
must on ann import seen "$PWD/sheet.csv"; must on ann sync -m sheet; hears office
save office "ALTER TABLE seen ADD id UUID DEFAULT (uuid()); $(pick "ALTER TABLE seen ADD PRIMARY KEY (id)" "")"; hears ann
run on ann import seen "$PWD/sheet.csv"
! refused "same-as" || right "it asks"
((code == 0)) || broke "the import failed"
asks ann sync -m again
want "the rows" "$(ask ann "SELECT count(*) FROM seen")" 20
