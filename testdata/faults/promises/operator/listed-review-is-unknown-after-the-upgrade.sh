# T70. On a copy of 0.5.0, review --list names a branch that show doesn't know, and whose rows trail_held lacks. In the control a fetch comes first.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE t (id INTEGER PRIMARY KEY, x TEXT); INSERT INTO t VALUES (1, 'a')" ben
rules locked t; must on ben sync
clash ben "UPDATE t SET x = 'b'"
new
triggered || must on office fetch
run on office review --list
! grep -qE 'fetch|sync' <<<"$said" || right "it says what to do first"
run on office show "origin/$(grep -o '^review/[^ ]*' <<<"$said")"
want "the exit code" "$code" 0
