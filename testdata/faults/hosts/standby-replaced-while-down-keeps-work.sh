# Ana's count and photo go to the standby in an outage, and her laptop is lost. The standby is down when the office names another,
# and then comes back. Expected: the office is refused, or her work gets home. Control: the standby answers.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "$COUNTS_AND_VISITS"; joined ana ben; must on office remote standby "$W/spare"; syncs ana ben
photo 1.jpg; edit ana "INSERT INTO visits VALUES (1, attach('$W/1.jpg'))"; exits 9 on ana sync standby; rm -rf ana
control || mv spare away
refuses 'standby' office remote standby "$W/other"
control || mv away spare
does office sync; does ben sync; does office gc --remote
look; gives new "SELECT id FROM visits" 1
opens new 1 1.jpg || wrong "the photo can't be opened"
