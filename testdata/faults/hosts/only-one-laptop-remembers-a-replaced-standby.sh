# Ana's count goes to the standby in an outage, and her laptop is lost. The standby is down when the office names another, and the
# office's laptop is lost too. Expected: Ben, who knew that standby, takes her work home once it is back. Control: the office is kept.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "$COUNTS"; joined ana ben; must on office remote standby "$W/spare"; syncs ana ben
edit ana "INSERT INTO counts VALUES (1, 12)"; exits 9 on ana sync standby; rm -rf ana
mv spare away; must on office remote standby "$W/other"; syncs ben; mv away spare
if control; then does office sync; fi
does ben sync; does ben gc --remote; does ben sync
gives ben "SELECT n FROM counts" 12
