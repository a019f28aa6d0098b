#!/usr/bin/env bash
# A329. Cy's 1 heron lands in a visit, which Ben then deletes. Ana, who has heard of neither, enters 2 herons there. The curator keeps the visit.
# Right (model-labelled): that is refused. After the revert, the two counts clash in one conflict row, so that add keeps all 3. Control: Ana counts newts.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (3);
  CREATE TABLE counts (visit INTEGER REFERENCES visits ON DELETE CASCADE, species TEXT, n INTEGER, PRIMARY KEY (visit, species))" ana ben cy
save cy "INSERT INTO counts VALUES (3, 'heron', 1)"
must on ben sync; save ben "DELETE FROM visits"
clash ana "INSERT INTO counts VALUES (3, '$(triggered && echo heron || echo newt)', 2)"
must on office sync; exits 3 on office review
if triggered; then
  refused_then_reverts office --theirs; exits 3 on office review; does office resolve --add
else
  does office resolve --theirs
fi
must on office sync -m "Keep the visit"; must on cy sync; echo "Cy hears: $(grep ^decided <<<"$said")"
want "the animals" "$(ask cy "SELECT sum(n) FROM counts")" 3
