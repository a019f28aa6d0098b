# Y32: Ana respells a locked site, and counts there. Turning the spelling down drops her counts, though they could follow the old key.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); CREATE TABLE counts (site TEXT REFERENCES sites ON UPDATE CASCADE, species TEXT, n COUNTER, PRIMARY KEY (site, species)); INSERT INTO sites VALUES ('weir', NULL); INSERT INTO counts VALUES ('weir', 'mayfly', 10)" ana
edit ana "UPDATE sites SET $(pick code name) = 'Weir'"
clash ana "UPDATE counts SET n = n + 5; INSERT INTO counts VALUES ('$(pick Weir weir)', 'midge', 7)"
exits 3 on office review $(waiting)
run on office conflicts; run on office resolve --ours --table sites; run on office resolve --theirs
must on office sync -m "Codes are in lower case"
want "the counts" "$(ask office "SELECT * FROM counts")" "weir,mayfly,15 weir,midge,7"
