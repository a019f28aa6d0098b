# Ana moves a sample from the weir to the mill, which the office has deleted. With 0.1.0 the curator opens the review and renumbers
# the weir. She upgrades, and takes ours. Right: there is one weir, and the sample is there.
# Control: she upgrades before she renumbers it.
. "$(dirname "$0")/../lib.sh"
[ -x "$OLD" ] || broke "OLD must name a build of 0.1.0"
new=$T; T=$OLD
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE);
  INSERT INTO sites VALUES (1, 'weir'), (2, 'mill'); INSERT INTO samples VALUES (1, 1)" ana
save office "DELETE FROM sites WHERE id = 2"
clash ana "UPDATE samples SET site = 2"
exits 3 on office review
triggered || T=$new
step office sql "UPDATE sites SET id = 9 WHERE id = 1"
T=$new
finish office ours
want "the sites" "$(ask office "SELECT name, (SELECT count(*) FROM samples WHERE site = sites.id) FROM sites")" weir,1
