# I4. The only timestamp with seconds in an export is edited to a whole minute. The edit is left out, with only a note.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY, at TIMESTAMP); INSERT INTO visits VALUES (1, '2026-05-01 10:30:45'), (2, '2026-05-02 11:00:00')"
must on office export visits "$W/out.csv"
typed=$(pick 10:30:00 10:31:00)
sed -i "s/10:30:45/$typed/" out.csv
imports_or_asks 'verbatim' office visits "$W/out.csv" --update
want "the time" "$(ask office "SELECT time(at) FROM visits WHERE id = 1")" "$typed"
