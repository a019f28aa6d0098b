# B140. The office merges a side branch on which Cy has added stock. It deletes three rows of its own accord, and makes a table.
# Right: all of that lands, since no rule holds a curator's own work. The control makes no table.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE stock (id INTEGER PRIMARY KEY); INSERT INTO stock VALUES (1), (2), (3), (4)" cy
set_rules curators office@example.org most-rows 2
lab cy
save cy "INSERT INTO stock VALUES (5)"
must on office fetch
must on office merge origin/lab
edit office "DELETE FROM stock WHERE id < 4"
! triggered || edit office "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
does office sync
want "the rows that wait" "$(ask office "SELECT count(*) FROM trail_held")" 0
want "the stock" "$(ask office "SELECT id FROM stock")" "4 5"
