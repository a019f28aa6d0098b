# The office names another standby, and erases a value that the first one had. Ana joins after the change of standby.
# Expected: her status names the first standby too. Control: she joins before that change.
. "$(dirname "$0")/../lib.sh"
own_settings
private_survey "CREATE TABLE owners (id INTEGER PRIMARY KEY, phone PRIVATE(office))"
save office "INSERT INTO owners VALUES (17, '$SECRET')"; must on office remote standby "$W/spare"
if control; then joins ana; syncs ana; fi
must on office remote standby "$W/other"
if triggered; then joins ana; fi
syncs ana office; must on office erase owners --key 17 -m asked --yes; must on office gc --remote; syncs ana
run on ana erase --status; grep -qF "$W/spare may have erased values" <<<"$said" || wrong "the status omits the first standby"
