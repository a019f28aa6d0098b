# T104. T82 with a second curator, whose revocation under 0.5.0 lands only after the upgrade has replaced the group's key.
# Wrong: the revoked laptop, which has used the spare, reads values that are sealed later. In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
private_survey "$NESTS" ana dev ben
rules curators office@example.org,dev@example.org; syncs dev; reader dev
must on office members revoke ben@example.org; syncs office dev ana
offline must on dev members revoke ana@example.org
T=$NEW
syncs office ana; must on ana readers recover safe.invitation
syncs dev office dev
save office "INSERT INTO nests VALUES (2, '$SECRET')"
run on ana sync; unread ana
