#!/usr/bin/env bash
# The office keeps lab results in a table that refers to a repeat. Ana is taken out on the server, so Ben moves up to her key.
# The import exits 0, and Ana's result is Ben's. In the control the server keeps Ana.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
download() { printf '%s\n' village,KEY Oak,k1 > h.csv; printf '%s\n' name,age,PARENT_KEY,KEY "$@" > h-m.csv; rm -f h.zip; python3 -m zipfile -c h.zip h.csv h-m.csv; }
download 'Ana,30,k1,k1/m[1]' 'Ben,8,k1,k1/m[2]'
must on office import --source h h.zip; must on office commit -m first
must on office sql "CREATE TABLE lab (id TEXT PRIMARY KEY, member TEXT REFERENCES h_m (KEY), result TEXT); INSERT INTO lab VALUES ('L', 'k1/m[1]', 'positive')"
must on office commit -m lab
control || download 'Ben,8,k1,k1/m[1]'
doubtful 'repeat|FOREIGN KEY' office --source h h.zip
want "Ben's results" "$(ask office "SELECT count(*) FROM lab JOIN h_m ON member = KEY WHERE name = 'Ben'")" 0
