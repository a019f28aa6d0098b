#!/usr/bin/env bash
# A363. Cy's herons land in visit 3 with tag T. Ben deletes the visit, and gives T to his 9 newts in visit 4.
# Ana, who has heard of neither, enters herons in visit 3. The office is refused to keep them, and takes ours.
# Right (model-labelled): Ben's newts stay. Control: he gives them another tag.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (3), (4);
  CREATE TABLE counts (visit INTEGER REFERENCES visits ON DELETE CASCADE, species TEXT, n INTEGER, tag TEXT UNIQUE, PRIMARY KEY (visit, species))" ana ben cy
save cy "INSERT INTO counts VALUES (3, 'heron', 1, 'T')"
must on ben sync; save ben "DELETE FROM visits WHERE id = 3; INSERT INTO counts VALUES (4, 'newt', 9, '$(triggered && echo T || echo V)')"
clash ana "INSERT INTO counts VALUES (3, 'heron', 2, 'U')"
must on office sync; exits 3 on office review
refused_then_takes ours office --theirs; does office sync -m review; does ben sync
want "the counts" "$(ask office "SELECT * FROM counts")" "4,newt,9,$(pick T V)"
