#!/usr/bin/env bash
# R33. Ben replaces a site that the office has renamed, and enters its plot again with another size, and its sample as it was. The readings went
# by cascade. The site clashes, and is rejected. Right: the readings are back, and so is one that he deleted at another site, which waited with them.
# Control: he deletes the readings in a commit of its own and only edits the site, so they stay deleted.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE plots (id INTEGER PRIMARY KEY, code TEXT UNIQUE, size INTEGER, site INTEGER REFERENCES sites (id) ON DELETE CASCADE);
  CREATE TABLE samples (label TEXT PRIMARY KEY, plot TEXT REFERENCES plots (code) ON DELETE CASCADE);
  CREATE TABLE readings (id INTEGER PRIMARY KEY, sample TEXT REFERENCES samples (label) ON DELETE CASCADE);
  INSERT INTO plots VALUES (1, 'P1', 5, 1), (2, 'P2', 5, 2); INSERT INTO samples VALUES ('S1', 'P1'), ('S2', 'P2');
  INSERT INTO readings VALUES (1, 'S1'), (2, 'S1'), (3, 'S2')" ben
save office "UPDATE sites SET name = 'new weir' WHERE id = 1"
if triggered; then
  left="1 2 3"
  clash ben "INSERT OR REPLACE INTO sites VALUES (1, 'old weir'); INSERT INTO plots VALUES (1, 'P1', 6, 1); INSERT INTO samples VALUES ('S1', 'P1');
    DELETE FROM readings WHERE id = 3"
else
  left=""
  edit ben "DELETE FROM readings"; clash ben "UPDATE sites SET name = 'old weir' WHERE id = 1"
fi
step office sync; must on office review --reject $(branches office) -m "It is the new weir"; step office sync
want "the readings after the rejection" "$(ask office "SELECT id FROM readings")" "$left"
