#!/usr/bin/env bash
# T24. The office deletes a branch that Ben has seen, and moves the home to a copy from before his photo. Ana's sync of a photo is refused with the new address.
# Right: both follow with `remote set` alone, all photos open, and the branch stays deleted. CONTROL=1: the new home is filled by a sync.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana ben
triggered && cp -r host moved
photo weir.jpg; save ben "INSERT INTO visits VALUES (1, attach('$W/weir.jpg'))"; must on office sync
must on office branch north; must on office switch north; save office "INSERT INTO visits VALUES (9, NULL)"; must on office switch main
must on ben sync; must on office push --delete origin north
if triggered; then must on office remote add new "$W/moved"; must on office remote home new; else move_home; fi
photo ford.jpg; edit ana "INSERT INTO visits VALUES (2, attach('$W/ford.jpg'))"; exits 1 on ana sync
for name in ana ben; do
  must on $name remote set origin "$W/moved"; run on $name sync
  ((code == 0)) || wrong "$name can't follow the move"
done
must on office sync; must "$T" clone "$W/moved" fresh
opens fresh 1 weir.jpg && opens fresh 2 ford.jpg || wrong "a photo is missing"
quiet fresh verify --remote || wrong "the new home fails its check"
quiet fresh switch north && wrong "the deleted branch is back"
want "the visits" "$(ask fresh 'SELECT id FROM visits')" "1 2"
