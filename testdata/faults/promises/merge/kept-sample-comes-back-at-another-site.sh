#!/usr/bin/env bash
# A29. Ann adds a sample at the weir. Later she deletes the weir with its samples, and gives the ford its key. Bob adds a sample at the weir too.
# She takes his side. Right: her sample is at the weir, or stays deleted. Control: the two samples have different numbers.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE samples (site INTEGER REFERENCES sites, id INTEGER, who TEXT, n COUNTER, PRIMARY KEY (site, id));
  INSERT INTO sites VALUES (1, 'weir'), (2, 'ford')" ann bob
edit ann "INSERT INTO samples VALUES (1, 1, 'ann', 3)"
edit ann "DELETE FROM samples WHERE site = 1; DELETE FROM sites WHERE id = 1; UPDATE sites SET id = 1"
save bob "INSERT INTO samples VALUES (1, $(pick 1 2), 'bob', 5)"
exits 3 on ann pull
if triggered; then # his sample has the key of hers
  refused_then_takes ours ann --theirs
  enter ann "INSERT INTO sites VALUES (2, 'weir'); INSERT INTO samples VALUES (2, 1, 'bob', 5)"
fi
finish ann theirs
must on ann commit -m answers
want "the samples at the ford" "$(ask ann "SELECT who FROM samples JOIN sites ON site = sites.id WHERE name = 'ford'")" ""
want "his sample" "$(ask ann "SELECT name, n FROM samples JOIN sites ON site = sites.id WHERE who = 'bob'")" weir,5
