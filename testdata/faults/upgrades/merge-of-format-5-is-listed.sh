#!/usr/bin/env bash
# Under 0.5.0 ($OLD5), Ana and Ben each enter an equal count for one visit, which its lander merges and today's rules would hold.
# Expected: after the upgrade nobody is accused, and `verify --merges` lists that merge.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
P=${OLD5:?give a build of edda767b}
curated_survey "CREATE TABLE visits (id TEXT PRIMARY KEY); INSERT INTO visits VALUES ('V1');
  CREATE TABLE counts (visit TEXT REFERENCES visits, species TEXT, n INTEGER, PRIMARY KEY (visit, species))"
joined ana ben
send ana "INSERT INTO counts VALUES ('V1', 'heron', 2)"
send ben "INSERT INTO counts VALUES ('V1', 'heron', 2)"
merge=$(ask ben "SELECT substr(commit_hash, 1, 12) FROM trail_log WHERE json_array_length(parents) > 1 LIMIT 1")
P=
send office "INSERT INTO visits VALUES ('V2')"
heard=$(on office verify --merges 2>&1); code=$?
echo "$heard"
want "the exit code" $code 0
want "warnings" "$(grep -ci warning <<<"$heard")" 0
want "lines that name the merge" "$(grep -c "${merge:?}" <<<"$heard")" 1
