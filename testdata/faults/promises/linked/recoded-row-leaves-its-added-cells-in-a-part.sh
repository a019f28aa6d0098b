# J51. A site leaves a part, and gets a new code in the same commit. The cells that were added to it must be wiped from the file.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (code TEXT PRIMARY KEY, watershed TEXT); INSERT INTO sites VALUES ('G1', 'Gila'), ('G2', 'Gila')"
must on office link "$W/f.gpkg" --only "sites WHERE watershed = 'Gila'"
lite f.gpkg "ALTER TABLE sites ADD gate TEXT; UPDATE sites SET gate = 'Zq7xK2wv9' WHERE code = 'G2'"
must on office sync
save office "UPDATE sites SET watershed = 'Salt', code = '$(pick S9 G2)' WHERE code = 'G2'"
want "traces of its gate code" "$(grep -ac Zq7xK2wv9 f.gpkg)" 0
