#!/usr/bin/env bash
# M55, M56, M61. The office renumbers the sites by a query, in several ways. Ben notes that the weir is deep.
# Expected: his note is at the weir or waits, and taking his side, after any reverts that it needs, leaves each site once.
# Control: the office changes no site.
. "$(dirname "$0")/../lib.sh"
backup="CREATE TABLE backup AS SELECT * FROM sites"
by_hand() { must on office resolve --ours; edit office "UPDATE sites SET note = 'deep' WHERE name = 'weir'"; }
story() {
  local key=$1 step; shift
  afresh
  start "CREATE TABLE sites (id INTEGER $key, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
  edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
  for step; do [ "$CONTROL" = 1 ] || edit office "$step"; done
  must on office sync; quiet ben sync; quiet office sync
  quiet office review
  if asked office && ! refusal=$(on office resolve --theirs 2>&1); then ${WAY:-reverts_as_told} office "$refusal"; hears office; fi
  settle theirs
  gives office "SELECT name FROM sites WHERE note = 'deep'" weir
  gives office "SELECT name FROM sites ORDER BY name" "ford marsh $(pick "${TYPED:-}" "")weir"
}
story "PRIMARY KEY" "$backup; DELETE FROM sites WHERE id < 3" "INSERT INTO sites SELECT 3 - id, name, note FROM backup WHERE id < 3"
story "PRIMARY KEY" "INSERT INTO sites SELECT 1004 - id, name, note FROM sites; DELETE FROM sites WHERE id < 1000; UPDATE sites SET id = id - 1000"
# The revert of this refill would take out the spring.
WAY=by_hand TYPED="spring " story "PRIMARY KEY" "$backup; DELETE FROM sites; INSERT INTO sites VALUES (1, 'spring', NULL); INSERT INTO sites SELECT id + 1, name, note FROM backup"
refill="$backup; DELETE FROM sites; INSERT INTO sites SELECT 4 - id, name, note FROM backup"
story "" "$refill; ALTER TABLE sites ADD PRIMARY KEY (id)"
# The revert of this refill would clash with the later key, so the office takes the other way on.
WAY=by_hand story "" "$refill" "ALTER TABLE sites ADD PRIMARY KEY (id)"
