#!/usr/bin/env bash
# R29. Caz swaps two species' codes. Ben's note clashes with that, and he turns the swap down. Ana, who has added a count of midges, merges
# Ben's decision with no clash. Dan answers a tangle of two other species, and syncs. Ben writes a note for the midges and syncs, and then Ana.
# Right: her count lands, since the midges' code has not changed since her merge. Control: Caz leaves the other two codes, so that Dan has no tangle.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE species (code TEXT PRIMARY KEY, name TEXT, note TEXT);
  INSERT INTO species VALUES ('a', 'mayfly', '-'), ('b', 'midge', '-'), ('c', 'newt', '-'), ('d', 'snail', '-');
  CREATE TABLE counts (plot INTEGER PRIMARY KEY, code TEXT REFERENCES species ON UPDATE CASCADE)" ana ben caz dan
swap() { save caz "UPDATE species SET code = '?' WHERE code = '$2'; UPDATE species SET code = '$2' WHERE code = '$1'; UPDATE species SET code = '$1' WHERE code = '?'"; }
edit ana "INSERT INTO counts VALUES (1, 'b')"
edit ben "UPDATE species SET note = 'ben' WHERE code = 'a'"
swap a b
exits 3 on ben pull; finish ben ours; must on ben commit -m "The codes stay"
must on ben branch crew; must on ben push origin crew; must on ana pull origin crew
edit ben "UPDATE species SET note = 'ben' WHERE code = 'b'"
must on dan sync; edit dan "UPDATE species SET note = 'dan' WHERE code = 'c'"
if triggered; then swap c d; exits 3 on dan pull; finish dan ours; must on dan commit -m "Those stay too"; fi
must on dan sync
must on ben sync
does ana sync; step office sync
want "the count on main" "$(ask office "SELECT plot, name FROM counts JOIN species USING (code)")" 1,midge
