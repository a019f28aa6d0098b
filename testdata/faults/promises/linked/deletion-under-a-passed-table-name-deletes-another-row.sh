# J90. A program reads site 1. One sync renames that table, and the next brings a new one of its name, with one more column. The program then deletes its row.
# Right: a clash. Wrong: the new table's row is deleted. CONTROL=1: it has no further column.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT); INSERT INTO sites VALUES (1, 'marsh'), (2, 'fen')" ben
must on office link "$W/f.sqlite"; id=$(holds f.sqlite "SELECT id FROM sites WHERE code = 'marsh'")
save ben "ALTER TABLE sites RENAME TO sites_2026"
must on office sync
save ben "CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT$(pick ', depth INTEGER' '')); INSERT INTO sites (id, code) VALUES (1, 'weir'), (2, 'ford')"
must on office sync; must sqlite3 f.sqlite "DELETE FROM sites WHERE id = $id"
run on office sync -m file
clashed && right "a clash"
want "the new sites" "$(ask office "SELECT code FROM sites")" "weir ford"
