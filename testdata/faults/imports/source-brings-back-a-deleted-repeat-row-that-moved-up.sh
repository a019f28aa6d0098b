#!/usr/bin/env bash
# The office deletes a household's third member, who was entered by mistake. The second is then taken out on the server,
# so the third moves up, and comes back with no conflict row. In the control the server keeps the second.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
download() { printf '%s\n' village,KEY Oak,k1 > h.csv; printf '%s\n' name,PARENT_KEY,KEY "$@" > h-m.csv; rm -f h.zip; python3 -m zipfile -c h.zip h.csv h-m.csv; }
download 'Ana,k1,k1/m[1]' 'Ben,k1,k1/m[2]' 'Visitor,k1,k1/m[3]'
must on office import --source h h.zip; must on office commit -m first
must on office sql "DELETE FROM h_m WHERE name = 'Visitor'"; must on office commit -m correction
control || download 'Ana,k1,k1/m[1]' 'Visitor,k1,k1/m[2]'
doubtful 'repeat' office --source h h.zip
want "visitors" "$(ask office "SELECT count(*) FROM h_m WHERE name = 'Visitor'")" 0
