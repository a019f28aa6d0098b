#!/usr/bin/env bash
# Under 0.4.0 ($OLD4) Ben's work on "trial" clashes, and the office reviews it. She deletes that branch, starts another with its name, and moves the home. Ana, who last synced
# while Ben's work waited, syncs with the new home. Expected: nothing waits for review. CONTROL=1: the name is not used again.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${OLD4:?give a build of 7b87ae2c}
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'a')" ana
must on office switch -c trial; save office "INSERT INTO t VALUES (2, 'b')"; must "$T" clone "$W/host" ben; must on ben switch trial
save office "UPDATE t SET v = 'office' WHERE id = 2"; clash ben "UPDATE t SET v = 'ben' WHERE id = 2"; must on ana sync
must on office sync; settle ours; must on office switch main; must on office push --delete origin trial; must on office branch -D trial
if triggered; then must on office switch -c trial; save office "INSERT INTO t VALUES (3, 'new trial')"; must on office switch main; fi
T=$new; must on office remote add second "$W/second"; must on office sync second; must on office remote home second
must on ana remote set origin "$W/second"; does ana sync
look "$W/second"; quiet new switch trial; ask new "SELECT * FROM t"; want "what waits" "$(on new review --list | grep -c '^review/')" 0
