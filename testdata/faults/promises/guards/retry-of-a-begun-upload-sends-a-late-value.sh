# G141. A sync of a plain value is killed as it tries to write to the host, and its column then becomes private. That upload may yet land, so
# its commit can't be replaced. Right: the next sync sends nothing until Ana says so, and her count then lands once. CONTROL=1: no sync is killed.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT, eggs COUNTER); INSERT INTO nests VALUES (1, NULL, 2)" ana
edit ana "UPDATE nests SET phone = '$SECRET', eggs = eggs + 3"
if triggered; then
  rm -rf host/.work; touch host/.work
  TABLETRAIL_TRACE=1 begin ana sync
  within 60 grep -q 'file exists' ana.said || broke "the sync tried no write"
  stop $pid; rm host/.work
fi
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"; run on ana sync
look_as_stranger; ! grep -rqaF "$SECRET" stranger || wrong "a clone with no key holds the private value"
if triggered; then
  refused "send-plain" || wrong "the sync names no way on"
  exits 3 on ana sync --send-plain; settle theirs
fi
syncs office
want "the nest" "$(ask office "SELECT reveal(phone) || eggs FROM nests")" "${SECRET}5"
