# B140. The office merges a side branch on which Cy has added stock. It deletes three rows of its own accord, and makes a table.
# Right: all of that lands, since no rule holds a curator's own work. The control makes no table.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE stock (id INTEGER PRIMARY KEY); INSERT INTO stock VALUES (1), (2), (3), (4)" cy
rules curators office@example.org most-rows 2
lab cy
lands cy "INSERT INTO stock VALUES (5)"
gives 0 office fetch
gives 0 office merge origin/lab
edit office "DELETE FROM stock WHERE id < 4"
! trigger || edit office "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
must office sync
want "the rows that wait" "$(ask office "SELECT count(*) FROM trail_held")" 0
want "the stock" "$(ask office "SELECT id FROM stock")" "4 5"
