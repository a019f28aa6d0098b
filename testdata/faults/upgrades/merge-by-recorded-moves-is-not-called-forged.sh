#!/usr/bin/env bash
# Under 0.4.0 ($OLD4), Ana swaps two sites' numbers and Ben adds a sample at one. Its lander follows the site, where today's rules would ask.
# Names are proved. Expected: after the upgrade nobody is accused, by a sync, a new clone or `verify --merges`, which lists that merge.
. "$(dirname "$0")/../operator/lib.sh"
P=${OLD4:?give a build of 7b87ae2c}
survey "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE)"
joined ana ben
edit ana "UPDATE sites SET id = 9 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 9"
edit ben "INSERT INTO samples VALUES ('S1', 1)"
P=
edit office "INSERT INTO sites VALUES (3, 'ford')"
must as reader clone "$W/host" reader
for name in office ana reader; do
  said=$(on $name sync 2>&1 && on $name verify --merges 2>&1); code=$?
  echo "$said"
  want "the exit code on $name's laptop" $code 0
  want "warnings on $name's laptop" "$(grep -ci warning <<<"$said")" 0
  want "merges listed on $name's laptop" "$(grep -c 'made under earlier rules' <<<"$said")" 1
done
