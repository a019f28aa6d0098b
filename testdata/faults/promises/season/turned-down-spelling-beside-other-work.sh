# Y32: as turned-down-spelling-takes-the-counts-along, while Ben counts there too, and Ana also changes another site.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); CREATE TABLE counts (site TEXT REFERENCES sites ON UPDATE CASCADE, species TEXT, n COUNTER, PRIMARY KEY (site, species)); INSERT INTO sites VALUES ('weir', NULL), ('ford', NULL); INSERT INTO counts VALUES ('weir', 'mayfly', 10), ('weir', 'newt', 1)" ana ben
save ben "UPDATE counts SET n = n + 2 WHERE species = 'newt'; INSERT INTO counts VALUES ('weir', 'heron', 2)"
edit ana "UPDATE sites SET $(pick code name) = 'Weir' WHERE code = 'weir'; UPDATE sites SET name = 'hers'"
clash ana "UPDATE counts SET n = n + 5 WHERE species = 'mayfly'; INSERT INTO counts VALUES ('$(pick Weir weir)', 'midge', 7)"
exits 3 on office review $(waiting)
run on office conflicts; must on office sql "UPDATE trail_conflicts SET take = 'ours'"; must on office sync -m "Codes are in lower case"
run on ana sync; run on ben sync
save ana "UPDATE counts SET n = n + 1 WHERE species = 'mayfly'"
want "the sites" "$(ask ana "SELECT code FROM sites WHERE name IS NULL")" "ford weir"
want "the counts" "$(ask ana "SELECT * FROM counts")" "weir,heron,2 weir,mayfly,16 weir,midge,7 weir,newt,3"
must on ana verify --merges
