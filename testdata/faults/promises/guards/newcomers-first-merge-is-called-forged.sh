# G170. Ana joins from a stick, and her first commit is a merge on a side branch. Right: verify finds nothing. Control: she edits a row first.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"
must on office invite "$W/ana.invitation" --name "ana <ana@example.org>" --no-key
must on office sync; must on office switch -c lab; save office "INSERT INTO sites VALUES (3, 'pool')"
must on office switch main; save office "INSERT INTO sites VALUES (4, 'mill')"
empty_stick office; must on office sync stick
must env XDG_CONFIG_HOME="$W/settings/ana" "$T" join ana.invitation ana --from "$W/stick"
must on ana remote set origin "$W/host"; must on ana fetch; must on ana switch lab
triggered || edit ana "INSERT INTO notes VALUES ('ana')"
must on ana merge origin/main; syncs ana ana office
run on office verify
want "the exit code of verify" $code 0
