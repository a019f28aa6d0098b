# The office names another standby while the first is down. That comes back, and Ana, who has not heard, turns to it in an outage.
# Expected: she is not told that her work is safe there, or it gets home though her laptop is lost. Control: the first answers.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "$COUNTS"; joined ana ben; must on office remote standby "$W/spare"; syncs ana ben
control || mv spare away
refuses 'standby' office remote standby "$W/other"
control || mv away spare
syncs office ben
edit ana "INSERT INTO counts VALUES (1, 12)"; offline run on ana sync
((code == 9)) || right "she is not told that it is safe"
rm -rf ana; does ben sync; does office sync; does office gc --remote
look; gives new "SELECT n FROM counts" 12
