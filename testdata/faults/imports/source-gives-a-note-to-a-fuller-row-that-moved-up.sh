#!/usr/bin/env bash
# A repeat has a robin without a count, and then a robin with one. The office marks the first as void. It is then taken out
# on the server, and the good row moves up and is void. In the control the first row is a wren.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
download() { printf '%s\n' site,KEY weir,k1 > h.csv; printf '%s\n' species,birds,PARENT_KEY,KEY "$@" > h-m.csv; rm -f h.zip; python3 -m zipfile -c h.zip h.csv h-m.csv; }
download "$(pick robin wren),,k1,k1/m[1]" 'robin,8,k1,k1/m[2]'
must on office import --source h h.zip; must on office commit -m first
must on office sql "ALTER TABLE h_m ADD COLUMN status TEXT; UPDATE h_m SET status = 'void' WHERE birds IS NULL"; must on office commit -m check
download 'robin,8,k1,k1/m[1]'
doubtful 'repeat' office --source h h.zip
want "void birds" "$(ask office "SELECT count(*) FROM h_m WHERE birds = 8 AND status = 'void'")" 0
