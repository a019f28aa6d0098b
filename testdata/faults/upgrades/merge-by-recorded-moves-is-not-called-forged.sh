#!/usr/bin/env bash
# Under 0.4.0 ($OLD4), Ana swaps two sites' numbers and Ben adds a sample at one. Its lander follows the site, where today's rules would ask.
# Names are proved. Expected: after the upgrade nobody is accused, by a sync, a new clone or `verify --merges`, which lists that merge.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
P=${OLD4:?give a build of 7b87ae2c}
curated_survey "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE)"
joined ana ben
send ana "UPDATE sites SET id = 9 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 9"
send ben "INSERT INTO samples VALUES ('S1', 1)"
P=
send office "INSERT INTO sites VALUES (3, 'ford')"
must as reader clone "$W/host" reader
for name in office ana reader; do
  heard=$(on $name sync 2>&1 && on $name verify --merges 2>&1); code=$?
  echo "$heard"
  want "the exit code on $name's laptop" $code 0
  want "warnings on $name's laptop" "$(grep -ci warning <<<"$heard")" 0
  want "merges listed on $name's laptop" "$(grep -c 'made under earlier rules' <<<"$heard")" 1
done
