# F29. One new answer of a feed is 1.0E7, as Java writes ten million. The REAL column becomes TEXT, so max and > give wrong answers.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv cells,KEY 0.5,uuid:a 10.5,uuid:b 9.5,uuid:c
load --source h h.csv
echo "$(pick 1.0E7 10000000.0),uuid:d" >>h.csv
imports_or_asks 'cells' office --source h h.csv
want "the rows above 10" "$(ask office "SELECT KEY FROM h WHERE cells > 10 ORDER BY KEY")" "uuid:b uuid:d"
