# 0.6.0 ($OLD6) seals a value and revokes Ben, and Ana has a late value unsent. Its keys don't count revocations.
# Right: after the upgrade all values can be read, and new ones wait for the key that the office's sync makes. CONTROL=1: nobody is revoked.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD6:-}" ] || broke "name 0.6.0 in OLD6"
NEW=$T T=$OLD6
private_survey "$NESTS; ALTER TABLE nests ADD COLUMN owner TEXT" ana ben
triggered && must on office members revoke ben@example.org
syncs office ana; edit ana "UPDATE nests SET owner = '$SECRET'"
save office "ALTER TABLE nests ALTER COLUMN owner TYPE PRIVATE(office)"
T=$NEW
want "the earlier value" "$(ask office "SELECT reveal(phone) FROM nests")" 0101
nest="INSERT INTO nests VALUES (2, '0202', NULL)"
if triggered; then run on office sql "$nest"; refused "makes a new key" || wrong "a value is sealed to a key that may be Ben's"; fi
syncs office; save office "$nest"; syncs ana office
want "the values" "$(ask office "SELECT reveal(phone) || ifnull(reveal(owner), '') FROM nests")" "0101$SECRET 0202"
kept_secret
