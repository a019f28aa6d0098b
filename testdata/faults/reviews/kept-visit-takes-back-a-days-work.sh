#!/usr/bin/env bash
# Ben deletes a visit with Cy's heron. The same commit has his day's counts, or deletes a false one. Ana enters herons at that visit.
# Right: the way on keeps the rest of his work. Control: his commit only deletes the visit, and is reverted.
. "$(dirname "$0")/../lib.sh"
for more in "INSERT INTO counts VALUES (4, 'newt', 600)" "DELETE FROM counts WHERE species = 'false'" "UPDATE counts SET n = 8 WHERE visit = 4"; do
  afresh
  start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (3), (4);
    CREATE TABLE counts (visit INTEGER REFERENCES visits ON DELETE CASCADE, species TEXT, n INTEGER, PRIMARY KEY (visit, species));
    INSERT INTO counts VALUES (4, 'false', 7)" ana ben cy
  save cy "INSERT INTO counts VALUES (3, 'heron', 1)"; hears ben
  save ben "DELETE FROM visits WHERE id = 3; $(pick "$more" "")"
  clash ana "INSERT INTO counts VALUES (3, 'heron', 2)"
  hears office; exits 3 on office review
  if triggered; then
    refused_then_takes ours office --theirs; enter office "INSERT INTO visits VALUES (3); INSERT INTO counts VALUES (3, 'heron', 3)"
  else
    refused_then_reverts office --theirs; exits 3 on office review; does office resolve --add
  fi
  must on office sync -m review
  want "the visits' counts" "$(ask office "SELECT * FROM counts")" "$(echo 3,heron,3 $(ask ben "SELECT * FROM counts"))"
done
