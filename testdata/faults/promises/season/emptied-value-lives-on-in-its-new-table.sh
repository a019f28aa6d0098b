# Y23: the office moves a column to a table of its own, while Ana empties a wrong value in it. Her edit is dropped unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, ph REAL); INSERT INTO sites VALUES ('weir', 71), ('ford', 6.9)" ana
save office "CREATE TABLE water (site TEXT PRIMARY KEY REFERENCES sites, ph REAL); INSERT INTO water SELECT code, ph FROM sites; ALTER TABLE sites DROP COLUMN ph"
edit ana "UPDATE sites SET ph = $(pick NULL 7.1) WHERE code = 'weir'"
run on ana sync; ((code != 3)) || right "it waits"
want "readings of 71" "$(ask ana "SELECT count(*) FROM water WHERE ph = 71")" 0
