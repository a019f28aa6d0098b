#!/usr/bin/env bash
# Under 0.3.0 ($UNFIXED), Ana and Ben each delete another of two equal rows, which its lander merges and today's rules would not.
# Names are proved. Expected: after the upgrade nobody is accused, by a sync, a new clone or `verify --merges`.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
P=${UNFIXED:?give a build of 62ddca3f}
curated_survey "CREATE TABLE sightings (visit TEXT, line INTEGER, species TEXT, PRIMARY KEY (visit, line));
  INSERT INTO sightings VALUES ('V1', 7, 'heron'), ('V1', 8, 'heron')"
joined ana ben
send ana "DELETE FROM sightings WHERE line = 7"
send ben "DELETE FROM sightings WHERE line = 8"
P=
send office "INSERT INTO sightings VALUES ('V2', 1, 'coot')"
must as reader clone "$W/host" reader
for name in office ana reader; do
  heard=$(on $name sync 2>&1 && on $name verify --merges 2>&1); code=$?
  echo "$heard"
  want "the exit code on $name's laptop" $code 0
  want "warnings on $name's laptop" "$(grep -ci warning <<<"$heard")" 0
done
