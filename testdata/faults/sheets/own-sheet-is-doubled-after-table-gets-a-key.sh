#!/usr/bin/env bash
# Ana imports her sheet into a table without a key. The table then gets a made-up key. She adds one row to the sheet, and imports it
# again. Expected: four rows, or a question. With CONTROL=1 the new column doesn't become the key.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE birds (site TEXT, n INTEGER); INSERT INTO birds SELECT 'site ' || value, 0 FROM generate_series(1, 20)"
printf 'site,n\nweir,12\nford,30\nmill,7\n' >birds.csv
must on office import birds birds.csv
must on office sync -m Monday
edit office "ALTER TABLE birds ADD COLUMN id UUID DEFAULT (uuid()); $(pick "ALTER TABLE birds ADD CONSTRAINT k PRIMARY KEY (id)" "")"
echo pool,5 >>birds.csv
try office import birds birds.csv
want "Ana's rows" "$(ask office "SELECT count(*) FROM birds WHERE n > 0")" 4
