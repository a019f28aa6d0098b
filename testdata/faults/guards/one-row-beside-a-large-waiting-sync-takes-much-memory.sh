#!/usr/bin/env bash
# P15, P19. The rule hold is backlog, and Ben's sync of 100,000 rows waits whole. Mal has it from the stick, and adds one visit.
# Right: her sync takes under 200 MB. Control: she has no commit of her own.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ben mal
must on carla sql "CREATE TABLE logger (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, c INTEGER, d INTEGER, e INTEGER, f TEXT, g TEXT, h TEXT, i TEXT)"
must on carla rule hold backlog; must on carla sync -m rule; must on ben sync; must on mal sync; stick ben mal
edit ben "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 100000)
  INSERT INTO logger SELECT i, i, i, i, i, i, 'a', 'b', 'c', 'd' FROM s; UPDATE species SET note = 'b'"
must on ben sync stick; must on mal sync stick; exits 3 on ben sync
triggered && edit mal "INSERT INTO visits VALUES ('pond')"
megabytes=$(HOME=$W/logins/mal XDG_CONFIG_HOME=$W/logins/mal/.config TABLETRAIL_AUTHOR="mal <mal@example.org>" python3 -c '
import resource, subprocess, sys
assert subprocess.run(sys.argv[1:], capture_output=True).returncode in (0, 3)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024)' "$T" -C mal sync) || broke "her sync failed"
echo "her sync took $megabytes MB"; ((megabytes < 200)) || wrong "that is too much"
