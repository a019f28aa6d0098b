#!/usr/bin/env bash
# A source remembers --replace. Last week's download is imported by mistake, and deletes this week's submissions without the
# question that the guide promises. The newest one then brings back a test that the office had deleted. The control has no mistake.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
printf '%s\n' site,n,KEY a,1,k1 > old.csv
must on office import --source h old.csv --replace; must on office commit -m first
printf '%s\n' site,n,KEY a,1,k1 b,2,k2 test,9,k3 > new.csv
must on office import --source h new.csv; must on office commit -m second
must on office sql "DELETE FROM h WHERE site = 'test'"; must on office commit -m correction
control || { imports older office --source h old.csv; must on office commit -m mistake; }
works on office import --source h new.csv
want "the sites" "$(ask office "SELECT site FROM h ORDER BY 1")" "a b"
