# Cy deletes three rows on a side branch, which the office merges while most-rows allows that. The office then changes a
# definition, and deletes a row too. Tom has lowered most-rows meanwhile. Right: Cy's deletion waits, whatever was redefined.
. "$(dirname "$0")/../lib.sh"
for sql in "CREATE TABLE notes (id INTEGER PRIMARY KEY)" "CREATE VIEW ids AS SELECT id FROM stock" "DROP TABLE other" \
  "ALTER TABLE other ADD COLUMN note TEXT" "ALTER TABLE stock ADD COLUMN note TEXT" "ALTER TABLE stock RENAME TO gear"; do
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE stock (id INTEGER PRIMARY KEY); CREATE TABLE other (id INTEGER PRIMARY KEY); INSERT INTO stock VALUES (1), (2), (3), (4)" cy tom
  set_rules curators office@example.org,tom@example.org
  lab cy
  save cy "DELETE FROM stock WHERE id < 4"
  must on office fetch
  must on office merge origin/lab
  edit office "DELETE FROM stock WHERE id = 4"
  ! triggered || edit office "$sql"
  must on tom rule most-rows 2; must on tom sync -m stricter
  does office sync
  must on tom sync
  want "Cy's rows after $sql" "$(ask tom "SELECT id FROM stock WHERE id < 4")" "1 2 3"
done
