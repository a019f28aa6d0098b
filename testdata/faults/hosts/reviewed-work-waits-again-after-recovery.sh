#!/usr/bin/env bash
# Ben's work on "trial" clashes, and the office reviews it. She deletes that branch, and starts another with its name. The host is then restored and recovered, which loses
# none of that. Ana, who last synced while Ben's work waited, syncs. Expected: nothing waits for review. CONTROL=1: the name is not used again.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'a')" ana
must on office switch -c trial; save office "INSERT INTO t VALUES (2, 'b')"; must "$T" clone "$W/host" ben; must on ben switch trial
save office "UPDATE t SET v = 'office' WHERE id = 2"; clash ben "UPDATE t SET v = 'ben' WHERE id = 2"; must on ana sync
must on office sync; settle ours; must on office switch main; must on office push --delete origin trial; must on office branch -D trial
if triggered; then must on office switch -c trial; save office "INSERT INTO t VALUES (3, 'new trial')"; must on office switch main; fi
backup; save office "INSERT INTO t VALUES (4, 'lost')"; restore; mend office
works ana sync
look; quiet new switch trial; want "what waits" "$(on new review --list | grep -c '^review/')" 0
