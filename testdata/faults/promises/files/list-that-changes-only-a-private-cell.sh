# I13. A list has no count of edits, and only a phone number changes. A laptop that is no reader goes by an earlier night's
# --private keep, so the old number stays.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE other (id INTEGER PRIMARY KEY)"
must on office readers add office office@example.org --spare "$W/spare.invitation"
lines h.csv code,phone A,555-0100
must on office import --source h "$W/h.csv" --key code --type 'phone=PRIVATE(office)'
must on office sync -m first
joins night
who=$(pick night office)
must on "$who" import --source h "$W/h.csv" --private keep; must on "$who" sync -m second
lines h.csv code,phone A,555-0199
imports_or_asks 'private' "$who" --source h "$W/h.csv"
must on "$who" sync -m third; must on office sync
want "the phone" "$(ask office "SELECT reveal(phone) FROM h")" 555-0199
