# The office names another standby, later makes that the home, and then erases a value that all three hosts had.
# Expected: the status names the first standby and the old home, until the office removes them. Control: no host is left.
. "$(dirname "$0")/../lib.sh"
own_settings
private_survey "CREATE TABLE owners (id INTEGER PRIMARY KEY, phone PRIVATE(office))"
save office "INSERT INTO owners VALUES (17, '$SECRET')"; must on office remote standby "$W/spare"
if triggered; then must on office remote standby "$W/other"; must on office remote home standby; syncs office office; fi
must on office erase owners --key 17 -m asked --yes; must on office gc --remote
for left in $(pick "spare host" ""); do
  run on office erase --status; grep -qF "$W/$left may have erased values" <<<"$said" || wrong "the status omits $left"
  works on office remote remove "$W/$left"
done
works on office erase --status; ! grep -q "may have erased values" <<<"$said" || wrong "a host is still listed"
