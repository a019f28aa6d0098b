#!/usr/bin/env bash
# A363. Cy's herons land in visit 3 with tag T. Ben deletes the visit, and gives T to his 9 newts in visit 4.
# Ana, who has heard of neither, enters herons in visit 3. The office keeps them, and takes ours for what remains.
# Right (model-labelled): Ben's newts stay, unless a conflict row showed them. Control: he gives them another tag.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (3), (4);
  CREATE TABLE counts (visit INTEGER REFERENCES visits ON DELETE CASCADE, species TEXT, n INTEGER, tag TEXT UNIQUE, PRIMARY KEY (visit, species))" ana ben cy
lands cy "INSERT INTO counts VALUES (3, 'heron', 1, 'T')"
gives 0 ben sync; lands ben "DELETE FROM visits WHERE id = 3; INSERT INTO counts VALUES (4, 'newt', 9, '$(trigger && echo T || echo V)')"
waits ana "INSERT INTO counts VALUES (3, 'heron', 2, 'U')"
gives 0 office sync; gives 3 office review
shown=$(on office conflicts); must office resolve --theirs
shown+=$'\n'$(on office conflicts); echo "$shown"
grep -q newt <<<"$shown" && right "a conflict row shows the newts"
finish office ours; must office sync -m review; must ben sync
want "Ben's newts" "$(ask office "SELECT n FROM counts WHERE species = 'newt'")" 9
