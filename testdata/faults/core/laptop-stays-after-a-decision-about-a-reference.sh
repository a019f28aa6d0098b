#!/usr/bin/env bash
# The office deletes a site, and Ana adds a sample to it. Ines and Tom settle that differently, and Tom does nothing else. The office then adds a site.
# Expected: his review waits, and his laptop goes on, with the new site. CONTROL=1: the clash is over a cell.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'a'); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites (id))" ana ines tom
if [ -z "${CONTROL:-}" ]; then
  work office "DELETE FROM sites"; work ana "INSERT INTO samples VALUES (1, 1)"
else
  work office "UPDATE sites SET note = 'office'"; work ana "UPDATE sites SET note = 'ana'"
fi
for n in ines tom; do quiet $n review; [ $? = 3 ] || exit 2; done
quiet ines resolve --ours && quiet ines sync -m Review && quiet tom resolve --theirs || exit 2
on tom sync -m Review; [ $? = 3 ] || exit 2
work office "INSERT INTO sites VALUES (2, 'weir')"; on tom sync
want "the new site on Tom's laptop" "$(ask tom "SELECT note FROM sites WHERE id = 2")" weir
