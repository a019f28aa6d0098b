#!/usr/bin/env bash
# Under 0.5.0 ($OLD5), Ana and Ben each enter an equal count for one visit, which its lander merges and today's rules would hold.
# Expected: after the upgrade nobody is accused, and `verify --merges` lists that merge.
. "$(dirname "$0")/../operator/lib.sh"
P=${OLD5:?give a build of edda767b}
survey "CREATE TABLE visits (id TEXT PRIMARY KEY); INSERT INTO visits VALUES ('V1');
  CREATE TABLE counts (visit TEXT REFERENCES visits, species TEXT, n INTEGER, PRIMARY KEY (visit, species))"
joined ana ben
edit ana "INSERT INTO counts VALUES ('V1', 'heron', 2)"
edit ben "INSERT INTO counts VALUES ('V1', 'heron', 2)"
merge=$(ask ben "SELECT substr(commit_hash, 1, 12) FROM trail_log WHERE json_array_length(parents) > 1 LIMIT 1")
P=
edit office "INSERT INTO visits VALUES ('V2')"
said=$(on office verify --merges 2>&1); code=$?
echo "$said"
want "the exit code" $code 0
want "warnings" "$(grep -ci warning <<<"$said")" 0
want "lines that name the merge" "$(grep -c "${merge:?}" <<<"$said")" 1
