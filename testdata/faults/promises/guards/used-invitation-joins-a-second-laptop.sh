# V12. Ana joins, and does nothing yet. Her invitation then joins a second laptop with no word, and one of the two will have its work held.
# In the control her first work has landed.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"; joins ana
triggered || save ana "INSERT INTO notes VALUES ('ana')"
run env XDG_CONFIG_HOME="$W/settings/second" "$T" join ana.invitation second
want "the second join is refused" "$((code != 0))" 1
