#!/usr/bin/env bash
# Bob counts at the weir, and then drops the sites, which waits since the office has edited one. The curator answers ours for all.
# Right: that is passed over, and its way on keeps his count. An answer that names the table does without it. Control: he counts nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 1), (2, 'ford', 1)" bob
! triggered || edit bob "UPDATE sites SET n = n + 5 WHERE id = 1"
edit bob "DROP TABLE sites"
save office "UPDATE sites SET name = 'marsh' WHERE id = 2"
exits 3 on bob sync
exits 3 on office review
sites() { ask "$1" "SELECT name, n FROM sites"; }
cp -r office named
run on office resolve --ours
want "the exit code" "$code" "$(pick 1 0)"
if triggered; then
  [[ $said =~ switch\ to\ ([^,]*),\ run\ (revert[^,]*), ]] || wrong "no way on is named"
  branch=${BASH_REMATCH[1]} revert=${BASH_REMATCH[2]}
  must on office merge --abort; must on office switch "$branch"; must on office $revert
  must on office switch main; must on office merge "$branch"
fi
must on office sync -m reviewed
want "the sites, and what waits" "$(sites office) $(ask office "SELECT count(*) FROM trail_held")" "weir,$(pick 6 1) marsh,1 0"
export WHO=office
want "the conflict rows that tell of it" "$(ask named "SELECT count(*) FROM trail_conflicts WHERE ours LIKE '%without the work%'")" "$(pick 1 0)"
must on named resolve --ours --table sites
want "the sites without it" "$(sites named)" "weir,1 marsh,1"
