#!/usr/bin/env bash
# In an export of a table without a key, Ana corrects a bird's wing and weight. Every row keeps its place and its texts, and its ring is
# its own. Meanwhile Ben adds a sighting of that bird. Right: both land. In the control the two cells were empty, and she fills them.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE birds (ring TEXT, species TEXT, site TEXT, wing INTEGER, grams INTEGER, seen COUNTER);
  INSERT INTO birds VALUES ('A17', 'shag', 'weir', 270, 1800, 3), ('B42', 'puffin', 'cliff', $(pick '16, 39' 'NULL, NULL'), 6), ('C08', 'fulmar', 'stack', 330, 800, 9)" ana ben
must on ana export birds birds.csv
sed -i "s/cliff,[0-9]*,[0-9]*,/cliff,160,390,/" birds.csv
must on ana import birds birds.csv --replace
must on ana sync -m "Zeros were missing"
must on ben sql "UPDATE birds SET seen = seen + 1 WHERE ring = 'B42'"
run on ben sync -m "Seen again"
want "the bird" "$(ask ben "SELECT wing, grams, seen FROM birds WHERE ring = 'B42'")" 160,390,7
