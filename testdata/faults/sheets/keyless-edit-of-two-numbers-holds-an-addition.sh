#!/usr/bin/env bash
# In an export of a table without a key, Ana corrects a bird's wing and weight. Every row keeps its place and its texts, and its ring is
# its own. Meanwhile Ben adds a sighting of that bird. Right: both land. The control corrects only the wing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE birds (ring TEXT, species TEXT, site TEXT, wing INTEGER, grams INTEGER, seen COUNTER);
  INSERT INTO birds VALUES ('A17', 'shag', 'weir', 270, 1800, 3), ('B42', 'puffin', 'cliff', 16, 39, 6), ('C08', 'fulmar', 'stack', 330, 800, 9)" ana ben
must on ana export birds birds.csv
grams=$(pick 390 39)
sed -i "s/,16,39,/,160,$grams,/" birds.csv
must on ana import birds birds.csv --replace
must on ana sync -m "Zeros were missing"
must on ben sql "UPDATE birds SET seen = seen + 1 WHERE ring = 'B42'"
run on ben sync -m "Seen again"
want "the bird" "$(ask ben "SELECT wing, grams, seen FROM birds WHERE ring = 'B42'")" "160,$grams,7"
