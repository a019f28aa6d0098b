# T82. G112 with a revocation that 0.5.0 made, which gave the group no new key. The laptop reads values that are sealed after the upgrade.
# In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
private_survey "$NESTS" ana
must on ana readers recover safe.invitation
syncs ana office; must on office members revoke ana@example.org; syncs office
T=$NEW
syncs office
save office "INSERT INTO nests VALUES (2, '$SECRET')"
run on ana sync; unread ana
