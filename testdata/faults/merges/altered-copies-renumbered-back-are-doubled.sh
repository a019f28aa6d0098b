#!/usr/bin/env bash
# M56. The office copies the sites to unused keys through lower(name), deletes the originals, and renumbers the copies onto the old keys.
# Ben notes that the weir is deep. Expected: his side is refused until the copying is reverted, and each site is then there once.
# Control: the office changes no site.
. "$(dirname "$0")/../lib.sh"
story() {
  local key=$1 step; shift
  afresh
  start "CREATE TABLE sites (id INTEGER $key, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL), (3, 'marsh', NULL)" ben
  edit ben "UPDATE sites SET note = 'deep' WHERE name = 'weir'"
  for step; do [ "$CONTROL" = 1 ] || edit office "$step"; done
  must on office sync; quiet ben sync; quiet office sync
  if triggered; then
    exits 3 on office review; exits 1 on office resolve --theirs
    reverts_as_told office "$said"; hears office
  fi
  settle theirs
  gives office "SELECT name FROM sites WHERE note = 'deep'" weir
  gives office "SELECT name FROM sites WHERE name <> 'spring' ORDER BY name" "ford marsh weir"
}
story 'PRIMARY KEY' "INSERT INTO sites SELECT 1004 - id, lower(name), note FROM sites; DELETE FROM sites WHERE id < 1000; UPDATE sites SET id = id - 1000"
