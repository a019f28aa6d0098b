# G127. As G120, with no merge: the member deletes her main, and makes it again from the curator's trial. Her sync lifts the lock and
# empties the table. In the control the trial is her own.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana; rules locked sites; syncs ana
who=$(pick office ana)
must on $who switch -c trial; must on $who rule locked --unset; save $who "DELETE FROM sites"; must on $who switch main
syncs ana; must on ana switch trial; run on ana branch -D main; run on ana switch -c main; run on ana sync
want "the locked sites" "$(shared "SELECT count(*) FROM sites")" 2
