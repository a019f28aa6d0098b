#!/usr/bin/env bash
# R18. A review branch has the head of the shared branch `lab`. Cy, who is no curator, has switched to `lab` once, and merges her own
# copy of it. Right: that merge opens. Control: she names it origin/lab.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT); INSERT INTO t VALUES ('r', 'a0')" lia lou cy
set_rules curators office@example.org hold backlog; lab lia
save lia "UPDATE t SET a = 'lia'"
must on lou pull origin lab
save office "UPDATE t SET a = 'office'"
exits 3 on lou sync
must on cy sync; must on cy switch lab; must on cy switch main
source=lab; triggered || source=origin/lab
on cy merge $source; want "the exit code" $? 3
