# Q30. nullif compares a revealed time as text, so it misses a value that = finds, and that it finds in a plain column.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE births (id INTEGER PRIMARY KEY, plain TIMESTAMP, born PRIVATE(office, TIMESTAMP)); INSERT INTO births VALUES (1, '1900-01-01', '1900-01-01')"
want "the known births" "$(ask office "SELECT count(nullif($(pick 'reveal(born)' plain), '1900-01-01')) FROM births")" 0
