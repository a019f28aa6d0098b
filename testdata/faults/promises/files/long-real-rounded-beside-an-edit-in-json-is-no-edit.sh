# F90. The only long real of an export in JSON is rounded by hand as pandas would round it, and its row has another edit.
# Right: it is taken, or asked about. Wrong: it is left out, with only a note. CONTROL=1: it gets another value.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, lat REAL); INSERT INTO sites VALUES (1, 'weir', 51.123456789112), (2, 'ford', 50.5)"
must on office export sites "$W/out.jsonl"
typed=$(pick 51.1234567891 51.2)
sed -i "s/51.123456789112/$typed/; s/\"weir\"/\"old weir\"/" out.jsonl
imports_or_asks 'verbatim' office sites "$W/out.jsonl" --update
want "the latitude" "$(ask office "SELECT lat FROM sites WHERE id = 1")" "$typed"
