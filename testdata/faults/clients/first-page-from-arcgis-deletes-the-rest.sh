#!/usr/bin/env bash
# A server's answer says that more rows follow, as ArcGIS says it. --replace keeps the other rows, or is refused.
# CONTROL=1 says it as Kobo does.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE sites (site TEXT PRIMARY KEY, n INTEGER)"
rows='{"attributes":{"site":"ford","n":1}},{"attributes":{"site":"mill","n":5}}'
echo "{\"features\":[$rows,{\"attributes\":{\"site\":\"weir\",\"n\":9}}]}" >all.json
must on office import sites all.json; must on office commit -m all
echo "{$(pick '"exceededTransferLimit":true' '"next":"page2"'),\"features\":[$rows]}" >page.json
control_may_ask=1 imports 'page|more rows' office sites page.json --replace --base now
want "the sites" "$(ask office "SELECT site FROM sites")" "ford mill weir"
