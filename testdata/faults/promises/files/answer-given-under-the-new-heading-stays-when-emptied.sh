# F100. A heading is respelled, and one old submission never comes again. Under the new heading the server changes another's answer, changes it back, and empties it.
# Right: the cell is emptied, or the import asks. Wrong: it stays, with a note. CONTROL=1: the answer is not changed back.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
night() { lines h.csv "$@"; load --source h "$W/h.csv"; }
night KEY,Age uuid:a,30 uuid:b,41
night KEY,age uuid:c,1
night KEY,age uuid:a,31 uuid:d,2
night KEY,age "uuid:a,$(pick 30 32)" uuid:e,3
lines h.csv KEY,age uuid:a, uuid:f,4
imports_or_asks lacks office --source h "$W/h.csv"
want "the emptied answers" "$(ask office "SELECT count(*) FROM h WHERE age IS NULL")" 1
