#!/usr/bin/env bash
# K22. Ines and Tom settle one clash differently, and Tom does nothing else. Expected: his review waits, and his laptop shows her answer.
# no control
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'a'), (2, 'b')" ana ines tom
work office "UPDATE sites SET note = 'office'"
work ana "UPDATE sites SET note = 'ana' WHERE id = 1; DELETE FROM sites WHERE id = 2"
for n in ines tom; do quiet $n review; [ $? = 3 ] || exit 2; done
quiet ines resolve --ours && quiet ines sync -m Review && quiet tom resolve --theirs || exit 2
on tom sync -m Review; [ $? = 3 ] || exit 2
want "Tom's notes" "$(ask tom "SELECT note FROM sites")" "office office"
