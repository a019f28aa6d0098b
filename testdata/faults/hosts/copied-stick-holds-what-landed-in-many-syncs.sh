#!/usr/bin/env bash
# G25. The crew's stick began as a copy of the home's files, and most-rows is 2. At home Cy changes three rows, one in each sync, and the first
# clashes with Ben's on the stick. Ana settles that with `pull`. Expected: her sync with the stick lands, and a later one that deletes three
# rows waits. CONTROL=1: the same rows on another branch, with no clash.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t (id) VALUES (1), (2), (3)"; curated; joins ana; joins ben; joins cy
for n in ana ben cy; do save $n "INSERT INTO t VALUES (length('$n') + unicode('$n'), '')"; done
must on office sync; must on office rule most-rows 2; must on office sync -m rule
triggered || { must on office switch -c north; save office "INSERT INTO t VALUES (13, '')"; }
cp -r host stick
for n in ana ben cy; do must on $n sync; triggered || must on $n switch north; done
for n in ana ben; do must on $n remote add stick "$W/stick"; must on $n sync stick; done
triggered && save ben "UPDATE t SET v = 'ben' WHERE id = 1" stick
for id in 1 2 3; do save cy "UPDATE t SET v = 'cy' WHERE id = $id"; done
must on ana sync; edit ana "INSERT INTO t (id) VALUES (4)"
if triggered; then works ana sync stick; runs ana pull stick; must on ana resolve --ours; must on ana commit -m settled; fi
works ana sync stick; want "her exit code" $code 0
edit ana "DELETE FROM t WHERE id < 4"; works ana sync stick; want "her exit code after deleting three rows" $code 3
