# A162. Ana renumbers the samples by a query in two commits, and deletes their site. It is kept, and has them twice. In the control she takes one commit.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, n COUNTER); INSERT INTO samples VALUES (1, 1, 16)" ana ben
must on ana sql "INSERT INTO samples SELECT id + 100, site, n FROM samples"
! triggered || must on ana commit -m copies
edit ana "DELETE FROM samples WHERE id < 100"
save ana "DELETE FROM samples; DELETE FROM sites"
clash ben "UPDATE sites SET name = 'Weir'"
must on office sync; exits 3 on office review
must on office resolve --theirs
given "the conflict rows" "$(ask office "SELECT row_key FROM trail_conflicts")" "[1] [101]"
must on office resolve --theirs --table samples
must on office sync -m review
want "the samples and their herons" "$(ask office "SELECT count(*), sum(n) FROM samples")" 1,16
