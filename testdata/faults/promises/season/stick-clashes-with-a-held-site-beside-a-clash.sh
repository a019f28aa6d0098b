# B30. As Y6, but the sync with the crew's new site also has a true clash, so its review can't be joined on the stick.
# Right: the stick takes Cy's work. Control: the office changes another row.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites);
  CREATE TABLE notes (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO notes VALUES (1, ''), (2, '')" ana ben cy
crew ana ben cy
save office "UPDATE notes SET v = 'office' WHERE id = $(pick 1 2)"
evening ana "INSERT INTO sites VALUES ('ford'); UPDATE notes SET v = 'ana' WHERE id = 1"
town cy
evening ben "INSERT INTO visits VALUES (2, 'ford')"
run on cy sync stick
want "the exit code of Cy's sync with the stick" $code 0
