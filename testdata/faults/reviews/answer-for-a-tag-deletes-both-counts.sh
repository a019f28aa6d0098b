#!/usr/bin/env bash
# A364. Cy's herons land in visit 3 with tag T. Ben deletes the visit, and gives T to his newts in visit 4.
# Ana, who has heard of neither, enters herons in visit 3, pulls, and keeps them. She takes theirs for what remains.
# Right (model-labelled): that is refused, and the way on leaves the visit with her herons, and his newts. Control: he gives the newts another tag.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (3), (4);
  CREATE TABLE counts (visit INTEGER REFERENCES visits ON DELETE CASCADE, species TEXT, n INTEGER, tag TEXT UNIQUE, PRIMARY KEY (visit, species))" ana ben cy
save cy "INSERT INTO counts VALUES (3, 'heron', 1, 'T')"
must on ben sync; save ben "DELETE FROM visits WHERE id = 3; INSERT INTO counts VALUES (4, 'newt', 9, '$(triggered && echo T || echo V)')"
edit ana "INSERT INTO counts VALUES (3, 'heron', 2, 'U')"
exits 3 on ana pull; refused_then_takes theirs ana --ours
enter ana "INSERT INTO visits VALUES (3); INSERT INTO counts VALUES (3, 'heron', 2, 'U')"
must on ana sync -m "Keep the visit"; hears office
want "the counts" "$(ask office "SELECT * FROM counts")" "3,heron,2,U 4,newt,9,$(pick T V)"
