#!/usr/bin/env bash
# R18. A review branch has the head of the shared branch `lab`. Cy, who is no curator, has switched to `lab` once, and merges her own
# copy of it. Right: that merge opens. Control: she names it origin/lab.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT); INSERT INTO t VALUES ('r', 'a0')" lia lou cy
rules curators office@example.org hold backlog; lab lia
lands lia "UPDATE t SET a = 'lia'"
gives 0 lou pull origin lab
lands office "UPDATE t SET a = 'office'"
gives 3 lou sync
gives 0 cy sync; gives 0 cy switch lab; gives 0 cy switch main
source=lab; trigger || source=origin/lab
on cy merge $source; want "the exit code" $? 3
