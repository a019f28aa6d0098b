# B52. Ana adds a visit to the ford, and looks its id up in the same statement. She and Ben both delete the weir. The merge takes
# that visit for an archived copy of the weir, since both have no herons. So Ben's deletion waits, and accepting it deletes her visit.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, herons INTEGER); INSERT INTO sites VALUES (1, 0), (2, 7);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, day TEXT, herons INTEGER)" ana ben
save ana "INSERT INTO visits $(pick "SELECT 170, id, 'Monday', 0 FROM sites WHERE herons = 7" "VALUES (170, 2, 'Monday', 0)")"
save ana "DELETE FROM sites WHERE id = 1"
edit ben "DELETE FROM sites WHERE id = 1"; run on ben sync; held=$code
must on office sync; run on office review; run on office conflicts; run on office resolve --theirs
want visits "$(ask office 'SELECT id, site FROM visits')" 170,2
want "Ben's exit code" $held 0
