# J90, but the new table gets its further column a sync later. Right: a clash. CONTROL=1: it gets none.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT); INSERT INTO sites VALUES (1, 'marsh'), (2, 'fen')" ben
must on office link "$W/f.sqlite"
save ben "ALTER TABLE sites RENAME TO sites_2026; CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford')"
must on office sync
! triggered || save ben "ALTER TABLE sites ADD depth INTEGER"
must on office sync; must sqlite3 f.sqlite "DELETE FROM sites WHERE id = 1"
run on office sync -m file
clashed && right "a clash"
want "the new sites" "$(ask office "SELECT code FROM sites")" "weir ford"
