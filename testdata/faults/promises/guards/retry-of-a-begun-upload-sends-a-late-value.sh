# G141. A sync of a plain value is killed while its write is on the way, and the column then becomes private. That write may yet arrive, so
# its commit can't be replaced. Right: the next sync sends nothing until Ana says so, and her count then lands once. CONTROL=1: no sync is killed.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
on_bucket "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT, eggs COUNTER)" ana
save ana "INSERT INTO nests VALUES (1, NULL, 2)"; syncs office
must on office readers add office office@example.org --spare "$W/safe.invitation"; quiet office members admit ana@example.org; syncs office ana
edit ana "UPDATE nests SET phone = '$SECRET', eggs = eggs + 3"
if triggered; then rule ana hold 'PUT '; begin ana sync; caught ana; stop $pid; fi
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"; lift ana
run on ana sync
newcomer || broke "no clone: $said"; ! grep -rqaF "$SECRET" new || wrong "a clone with no key holds the private value"
if triggered; then
  run on ana sync; refused "send-plain" || wrong "the sync names no way on"
  exits 3 on ana sync --send-plain; settle theirs
fi
syncs office
want "the nest" "$(ask office "SELECT reveal(phone) || eggs FROM nests")" "${SECRET}5"
