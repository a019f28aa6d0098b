# F44. A submission is only approved on the server. A non-reader's import of Central's OData takes that for an edit, and clashes with the office's correction.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" bot
download() { echo '{"value":[{"__id":"uuid:a","village":"Oak","phone":"0101","__system":{"reviewState":"'"$1"'","edits":0}}]}' >h.json; }
download hasIssues
must on office import --source h "$W/h.json" --type 'phone=PRIVATE(office)'; must on office commit -m first
save office "UPDATE h SET phone = '0202'"; syncs bot
download "$(pick approved hasIssues)"
run on bot import --source h "$W/h.json" --private keep
want "the exit code" "$code" 0
