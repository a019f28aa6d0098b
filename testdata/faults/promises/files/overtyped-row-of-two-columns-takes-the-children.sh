# Cav30. A new site is typed over an old one in an export of two columns, and trail_row is left. It gets the old site's samples.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE);
  INSERT INTO sites VALUES ('A', 'weir'), ('B', 'marsh'); INSERT INTO samples VALUES (1, 'A')"
must on office export sites "$W/out.csv"
sed -i "s/^A,weir,/Z,$(pick mill weir),/" out.csv
imports_or_asks 'trail_row' office sites "$W/out.csv" --update
want "the sample's site" "$(ask office "SELECT name FROM samples JOIN sites ON code = site")" weir
