#!/usr/bin/env bash
# M231. Ana recounts a row and adds a note on a side branch. Ben merges that into main, keeps his own note, and syncs. The office has recounted too.
# Right (model-labelled): trail_held lists her count under her name. Control: she adds no note, so his merge has no clash.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO counts VALUES ('mayfly', 12, NULL)" ana ben
lab ana
save ana "UPDATE counts SET n = 13$(triggered && echo ", note = 'dry'")"
edit ben "UPDATE counts SET note = 'by the weir'"; step ben pull origin lab
if triggered; then finish ben ours; must on ben commit -m merge; fi
save office "UPDATE counts SET n = 20"; exits 3 on ben sync
held ben "held ->> 'n' = 13" || broke "her count doesn't wait"
held ben "author LIKE 'ana%'" || wrong "her count waits under the name $(ask ben "SELECT DISTINCT author FROM trail_held")"
