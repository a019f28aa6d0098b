# F32. Somebody corrects 1500 to 1.5 in an export, whose coordinates the spreadsheet rounds. The only answer that takes the edit rounds them all.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, lat REAL, kg REAL); INSERT INTO t VALUES (1, 33.123456789012, 1.25), (2, 34.123456789012, 1500), (3, 35.123456789012, 2.75)"
must on office export t t.csv
kg=$(pick 1.5 1.6)
sed -i "s/,1500\(\.0\)\?/,$kg/; s/\.123456789012/.12345679/" t.csv
run on office import t t.csv --update
((code == 0)) || run on office import t t.csv --update --respelled keep
((code == 0)) || run on office import t t.csv --update --respelled keep --verbatim
want "the rows" "$(ask office "SELECT lat, kg FROM t")" "33.123456789012,1.25 34.123456789012,$kg 35.123456789012,2.75"
