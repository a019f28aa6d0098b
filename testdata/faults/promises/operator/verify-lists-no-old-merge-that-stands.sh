# T61. Under 0.5.0, people pull, merge a side branch, answer clashes, and accept and reject held work, and today's rules would do just the same.
# Right: verify --merges lists none of it. In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
! triggered || T=$OLD5
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT, depth INTEGER, herons COUNTER); CREATE TABLE species (name TEXT PRIMARY KEY);
  INSERT INTO sites SELECT value, NULL, 1, 0 FROM generate_series(1, 6)" ann bob
rules locked species; must on ann sync; must on bob sync
save ann "UPDATE sites SET herons = herons + 1"; edit bob "UPDATE sites SET herons = herons + 2"
must on bob pull; must on bob sync
save ann "UPDATE sites SET note = 'ann' WHERE id < 4"; edit bob "UPDATE sites SET note = 'bob' WHERE id < 3; DELETE FROM sites WHERE id = 3"
exits 3 on bob pull; must on bob sql "UPDATE trail_conflicts SET value = 'both' WHERE row_key = '[1]'"; must on bob resolve --theirs; must on bob sync -m merged
save ann "UPDATE sites SET note = 'ann' WHERE id = 4"; clash bob "UPDATE sites SET note = 'bob', depth = 2 WHERE id IN (4, 5)"
must on office sync; exits 3 on office review; must on office resolve --theirs; must on office sync -m reviewed
for verdict in --accept --reject; do
  must on ann sync; clash ann "INSERT INTO species VALUES ('$verdict')"
  must on office sync; must on office review "$verdict" "$(on office review --list | grep -o '^review/[^ ]*')" -m decided; must on office sync
done
must on office switch -c north; edit office "UPDATE sites SET note = 'north' WHERE id = 6"
must on office switch main; edit office "UPDATE sites SET depth = 3 WHERE id = 6"; must on office merge north; must on office sync
new
run on office verify --merges
want "the exit code" "$code" 0
want "the merges that are listed" "$(grep -c 'earlier rules' <<<"$said")" 0
