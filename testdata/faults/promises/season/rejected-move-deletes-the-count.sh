# Y25: Ana moves a count to a new site by typing it again. The deletion lands, the new row waits, and a rejection leaves no count.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); CREATE TABLE counts (site TEXT REFERENCES sites, species TEXT, n INTEGER, note TEXT, PRIMARY KEY (site, species)); INSERT INTO sites VALUES ('weir'); INSERT INTO counts VALUES ('weir', 'mayfly', 37, 'sunny')" ana
clash ana "INSERT INTO sites VALUES ('upper weir'); $(pick "DELETE FROM counts; INSERT INTO counts VALUES ('upper weir', 'mayfly', 37, 'sunny')" "UPDATE counts SET site = 'upper weir'")"
run on office review --list
must on office review --reject $(waiting) -m "That is the same site"
must on office sync
want "the counts" "$(ask office "SELECT * FROM counts")" weir,mayfly,37,sunny
