#!/usr/bin/env bash
# A backup has Ana's sync in its queue. That is merged, the office locks a table, and the host is restored. Nobody saves anything new.
# Expected: the lost main goes back as it is, with no review, and her addition counts once. CONTROL=1: her sync is merged before the backup.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT, n COUNTER); CREATE TABLE species (name TEXT PRIMARY KEY); INSERT INTO t VALUES (1, '', 0)" ana
rules; must on ana sync; save office "INSERT INTO t VALUES (2, $BIG, 0)"
files() { http "$url/surveys?list-type=2&prefix=rivers/" | grep -o '<Key>[^<]*' | cut -c6-; }
edit ana "UPDATE t SET v = $BIG, n = n + 1"
rule link drop 'GET .*/packs/'; begin ana sync; within 30 grep -qs '^saved' ana.said || broke "her sync was never queued"; stop $pid; lift link; rm -rf ana
triggered || must on office sync
kept=$(files) || broke "the host has no files"
for file in $kept; do must http -f --create-dirs -o "backup/$file" "$url/surveys/$file"; done
save office "UPDATE t SET n = n + 10"; must on office rule locked species; must on office sync -m lock
lost=$(ask office "SELECT commit_hash FROM trail_branches WHERE name = 'main'")
for file in $(files); do must http -f -X DELETE "$url/surveys/$file"; done
for file in $kept; do must http -f -X PUT --data-binary "@backup/$file" "$url/surveys/$file"; done
mend office
look $S3 --endpoint "$via"
want "branches that wait" "$(on new review --list | grep -c '^review/')" 0
want "main" "$(ask new "SELECT commit_hash FROM trail_branches WHERE name = 'main'")" "$lost"
want "the count" "$(ask new "SELECT n FROM t WHERE id = 1")" 11
