# G123. Once any table has a private column, json_each's value loses its affinity. A text then equals a number, and a DELETE takes
# a row that SQLite keeps. In the control no column is private.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$(pick "$NESTS" "$SITES"); CREATE TABLE plots (code TEXT PRIMARY KEY); INSERT INTO plots VALUES ('5'), ('a')"
must on office sql "DELETE FROM plots WHERE code IN (SELECT value FROM json_each('[5, \"a\"]'))"
want "the plots that are left" "$(ask office "SELECT code FROM plots")" 5
