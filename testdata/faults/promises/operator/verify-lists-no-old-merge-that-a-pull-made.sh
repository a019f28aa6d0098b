# T61. Under 0.5.0, Bob's pull makes two crews' equal counts one. Today's rules would ask.
# Right: verify --merges lists that merge. In the control his sync makes it.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (1);
  CREATE TABLE counts (visit INTEGER REFERENCES visits, species TEXT, n INTEGER, PRIMARY KEY (visit, species))" ann bob
save ann "INSERT INTO counts VALUES (1, 'heron', 1)"
edit bob "INSERT INTO counts VALUES (1, 'heron', 1)"
! triggered || must on bob pull
must on bob sync; must on office sync
merge=$(ask office "SELECT commit_hash FROM trail_log LIMIT 1")
new
run on office verify --merges
grep -q "${merge:0:12}" <<<"$said" || wrong "the merge $merge is not listed"
