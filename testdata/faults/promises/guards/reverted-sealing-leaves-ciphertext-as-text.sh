# G134. A curator reverts a sealing. A value that was added meanwhile stays in the TEXT column as its ciphertext, with no conflict row or note.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES"
triggered || save office "INSERT INTO sites VALUES (3, 'mill')"
save office "ALTER TABLE sites ALTER COLUMN name TYPE PRIVATE(office)"; must on office tag sealing
! triggered || save office "INSERT INTO sites VALUES (3, 'mill')"
run on office revert sealing
if triggered && { ((code == 3)) || refused 'sealed|private'; }; then right "it asks"; fi
syncs office
want "the sites called mill" "$(shared "SELECT count(*) FROM sites WHERE name = 'mill'")" 1
