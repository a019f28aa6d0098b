# I13. A download has KEY but no count of edits, and only a phone number changes. A laptop that is no reader goes by an earlier
# night's --private keep. Right: it asks, as for a list. Wrong: the old number stays, with only a note.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana
# download PHONE EDITS
download() { printf '%s\n' "village,phone,KEY$(pick '' ,Edits)" "Oak,$1,uuid:a$(pick '' ",$2")" >h.csv; }
download x1 0
must on office import --source h "$W/h.csv" --type "phone=PRIVATE(office)"; must on office sync -m first; syncs ana
must on ana import --source h "$W/h.csv" --private keep; must on ana sync -m second
download x2 1
run on ana import --source h "$W/h.csv"
refused private && right "it asks"
must on ana sync -m third; syncs office
want "the phone" "$(ask office "SELECT reveal(phone) FROM h")" x2
