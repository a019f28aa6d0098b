#!/usr/bin/env bash
# R97. Two branches wait, and cannot both have their way. The curator takes theirs for all, with the branches in either order.
# Right: a conflict row asks again, and a second call ends the review. Control: both can have their way, and one call ends it.
. "$(dirname "$0")/../lib.sh"

# story TITLE SCHEMA OFFICE ONE OTHER HARMLESS: the control has HARMLESS in place of OTHER.
story() {
  local names one other second=$5
  triggered || second=$6
  for names in "ana ben" "zoe ben"; do
    read -r one other <<<"$names"
    cd "$(mktemp -d -p "$W")" || exit 2
    start "$2" "$one" "$other"
    save office "$3"
    edit "$one" "$4"; step "$one" sync
    edit "$other" "$second"; step "$other" sync
    exits 3 on office review
    does office resolve --theirs
    triggered && again=1 || again=0
    want "$1, $names: asks again" "$(ask office "SELECT count(*) > 0 FROM trail_conflicts")" $again
    triggered && does office resolve --theirs
    want "$1, $names: conflict rows at the end" "$(ask office "SELECT count(*) FROM trail_conflicts")" 0
  done
}

story "one ring" "CREATE TABLE birds (id TEXT PRIMARY KEY, ring INT UNIQUE)" \
  "INSERT INTO birds VALUES ('o', 1), ('p', 2)" \
  "INSERT INTO birds VALUES ('a', 1)" "INSERT INTO birds VALUES ('b', 1)" "INSERT INTO birds VALUES ('b', 2)"

story "a deleted site" "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites, note TEXT); INSERT INTO samples VALUES (7, 1, '')" \
  "DELETE FROM samples; UPDATE sites SET name = 'office'" \
  "UPDATE samples SET note = 'corrected'" "DELETE FROM samples; DELETE FROM sites WHERE id = 1" "DELETE FROM sites WHERE id = 2"

story "a CHECK" "CREATE TABLE t (id INTEGER PRIMARY KEY, low INT, high INT, CHECK (low <= high)); INSERT INTO t VALUES (1, 0, 10)" \
  "UPDATE t SET low = 1, high = 9" \
  "UPDATE t SET low = 6" "UPDATE t SET high = 4" "UPDATE t SET high = 7"
