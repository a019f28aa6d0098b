# Cy deletes three rows on a side branch, which the office merges while most-rows allows that. The office then changes a
# definition, and deletes a row too. Tom has lowered most-rows meanwhile. Right: Cy's deletion waits, whatever was redefined.
. "$(dirname "$0")/lib.sh"
for sql in "CREATE TABLE notes (id INTEGER PRIMARY KEY)" "CREATE VIEW ids AS SELECT id FROM stock" "DROP TABLE other" \
  "ALTER TABLE other ADD COLUMN note TEXT" "ALTER TABLE stock ADD COLUMN note TEXT" "ALTER TABLE stock RENAME TO gear"; do
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE stock (id INTEGER PRIMARY KEY); CREATE TABLE other (id INTEGER PRIMARY KEY); INSERT INTO stock VALUES (1), (2), (3), (4)" cy tom
  rules curators office@example.org,tom@example.org
  lab cy
  lands cy "DELETE FROM stock WHERE id < 4"
  gives 0 office fetch
  gives 0 office merge origin/lab
  edit office "DELETE FROM stock WHERE id = 4"
  ! trigger || edit office "$sql"
  gives 0 tom rule most-rows 2; gives 0 tom sync -m stricter
  must office sync
  gives 0 tom sync
  want "Cy's rows after $sql" "$(ask tom "SELECT id FROM stock WHERE id < 4")" "1 2 3"
done
