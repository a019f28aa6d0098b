# A contractor's new site has the number of one outside the part. Under 0.6.0 the office keeps its own. The copy comes back with a visit.
# Right: that is refused, and the outside site gets nothing. CONTROL=1: the number is free, and the visit comes in.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD6:-}" ] || broke "name 0.6.0 in OLD6"
NEW=$T T=$OLD6 site=$(pick 2 3)
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, watershed TEXT, name TEXT);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);
  INSERT INTO sites VALUES (1, 'Gila', 'weir'), (2, 'Salt', 'marsh'); INSERT INTO visits VALUES (20, 2)"
must on office link "$W/gila.sqlite" --only "sites WHERE watershed = 'Gila'"
must on office link "$W/gila.sqlite" --copy "$W/away.sqlite"
lite away.sqlite "INSERT INTO sites VALUES ($site, 'Gila', 'ford')"
exits "$(pick 3 0)" on office import --all "$W/away.sqlite"
! triggered || must on office resolve --ours
must on office commit -m Contractor
T=$NEW
lite away.sqlite "INSERT INTO visits VALUES (21, $site)"
run on office import --all "$W/away.sqlite"
! triggered || refused "in a new part" || wrong "no refusal"
want "the visits" "$(ask office "SELECT visits.id, name FROM visits JOIN sites ON sites.id = site ORDER BY 1")" "20,marsh$(pick "" " 21,ford")"
