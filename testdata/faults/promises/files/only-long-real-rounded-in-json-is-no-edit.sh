# I4. The only long real of an export in JSON is rounded by hand to ten decimals, as pandas would round it. The edit is left out, with only a note.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone "CREATE TABLE sites (id INTEGER PRIMARY KEY, lat REAL); INSERT INTO sites VALUES (1, 51.123456789112), (2, 50.5)"
must on office export sites "$W/out.jsonl"
typed=$(pick 51.1234567891 51.2)
sed -i "s/51.123456789112/$typed/" out.jsonl
imports_or_asks 'verbatim' office sites "$W/out.jsonl" --update
want "the latitude" "$(ask office "SELECT lat FROM sites WHERE id = 1")" "$typed"
