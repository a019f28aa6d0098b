# G9. Under `hold backlog`, Ben's change to a locked table waits whole. The curator lifts the lock, and runs a plain `review`.
# Right: that leaves it waiting, as it does what a split holds. Control: the lock stays.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY); CREATE TABLE other (name TEXT PRIMARY KEY)" ben
set_rules curators office@example.org locked sites hold backlog
clash ben "INSERT INTO sites VALUES ('ford')"
triggered && { must on office rule locked other; must on office sync -m "Lift the lock"; }
does office review
want "the sites, and why the row waits" "$(ask office "SELECT (SELECT count(*) FROM sites), reason LIKE 'rule locked%' FROM trail_held")" 0,1
