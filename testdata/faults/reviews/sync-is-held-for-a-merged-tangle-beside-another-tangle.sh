#!/usr/bin/env bash
# R29. Caz swaps two species' codes. Ben's note clashes with that, and he turns the swap down. Ana, who has added a count of midges,
# merges Ben's decision with no clash. Ben writes a note for the midges. Dan answers a tangle in another table, and syncs. Ben syncs, and then Ana.
# Right: her count lands, since no code has changed since her merge. Today it waits in a tangle.
# Control: Caz edits the nets and leaves their keys, so that Dan has no tangle.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE species (code TEXT PRIMARY KEY, name TEXT, note TEXT); INSERT INTO species VALUES ('a', 'mayfly', '-'), ('b', 'midge', '-');
  CREATE TABLE counts (plot INTEGER PRIMARY KEY, code TEXT REFERENCES species ON UPDATE CASCADE);
  CREATE TABLE nets (id INTEGER PRIMARY KEY, mesh INTEGER, note TEXT); INSERT INTO nets VALUES (1, 5, '-'), (2, 6, '-')" ana ben caz dan
edit ana "INSERT INTO counts VALUES (1, 'b')"
edit ben "UPDATE species SET note = 'ben' WHERE code = 'a'"
save caz "UPDATE species SET code = '?' WHERE code = 'b'; UPDATE species SET code = 'b' WHERE code = 'a'; UPDATE species SET code = 'a' WHERE code = '?'"
exits 3 on ben pull; finish ben ours; must on ben commit -m "The codes stay"
must on ben branch crew; must on ben push origin crew; must on ana pull origin crew
edit ben "UPDATE species SET note = 'ben' WHERE code = 'b'"
must on dan sync; edit dan "UPDATE nets SET note = 'torn' WHERE id = 1"
if triggered; then
  save caz "UPDATE nets SET id = id + 10; UPDATE nets SET id = 13 - id"
  exits 3 on dan pull; finish dan ours; must on dan commit -m "The nets stay"
else save caz "UPDATE nets SET mesh = mesh + 1"; fi
must on dan sync
must on ben sync
does ana sync; step office sync
want "the count on main" "$(ask office "SELECT plot, name FROM counts JOIN species USING (code)")" 1,midge
