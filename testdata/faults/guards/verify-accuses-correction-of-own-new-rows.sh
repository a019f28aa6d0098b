#!/usr/bin/env bash
# G40, P77, P86. most-rows is 2. Mal adds three counts, corrects them in a second commit, and syncs both, which overwrites nothing. Ana corrects three
# older counts, one in each sync. The home is restored, and all is put back. Right: `verify --merges` accuses nobody. Control: there is no restore.
# CASE=revert: Mal makes the three corrections, and then a slip that she reverts before she syncs. CASE=move: the home is moved, and nothing is restored.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 1), (2, 2), (3, 3)"
must on office rule most-rows 2; rules; joins mal; joins ana
save mal "INSERT INTO counts VALUES (10, 1)"; save ana "INSERT INTO counts VALUES (11, 1)"; must on mal sync; must on office sync
backup
[ "${CASE:-}" = move ] && { must on office remote add new "$W/new"; must on office sync new; }
if [ "${CASE:-}" = revert ]; then
  for id in 1 2 3; do save mal "UPDATE counts SET n = 7 WHERE id = $id"; done
  edit mal "UPDATE counts SET n = 0"; must on mal revert HEAD; must on mal sync
else
  edit mal "INSERT INTO counts VALUES (20, 1), (21, 1), (22, 1)"; save mal "UPDATE counts SET n = 2 WHERE id >= 20"
  for id in 1 2 3; do save ana "UPDATE counts SET n = 7 WHERE id = $id"; done
fi
must on office sync; must on office verify --merges
if ! triggered; then :
elif [ "${CASE:-}" = move ]; then must on office remote home new; must on office remote remove new; must on office remote set origin "$W/new"
else put_back backup; must on office remote recover; fi
must on office sync
on office verify --merges; want "the exit code of verify" $? 0
