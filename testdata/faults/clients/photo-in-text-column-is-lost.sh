#!/usr/bin/env bash
# Ana attaches a photo where no FILE cell keeps it: in a TEXT column, in a JSON list, and in a column that she then makes TEXT.
# Expected: each is refused, and says why. CONTROL=1 copies the cell of a photo that is committed, which loses nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT, more JSON); INSERT INTO visits (id) VALUES (17)" ana
head -c 50000 /dev/urandom >weir.jpg
if [ -n "${CONTROL:-}" ]; then
  must on ana sql "UPDATE visits SET photo = attach('weir.jpg')"; must on ana commit -m "The weir"
  on ana sql "UPDATE visits SET note = photo, more = json_array(photo)"; want "the exit code" $? 0
  exit
fi
for sql in "UPDATE visits SET note = attach('weir.jpg')" "UPDATE visits SET more = json_array(attach('weir.jpg'))" \
  "UPDATE visits SET photo = attach('weir.jpg'); ALTER TABLE visits ALTER COLUMN photo TYPE TEXT"; do
  want "refusals of $sql" "$(on ana sql "$sql" 2>&1 | grep -c 'only if its column is a FILE')" 1
done
