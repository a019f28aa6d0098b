# Y39: Ben deletes a false sample at the ford, and later the locked weir. Keeping the weir brings the false sample back too.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE); INSERT INTO sites VALUES ('weir'), ('ford'); INSERT INTO samples VALUES ('S1', 'weir'), ('false', 'ford')" ben
edit ben "DELETE FROM samples WHERE label = 'false'"
triggered || must on ben sync
clash ben "DELETE FROM sites WHERE code = 'weir'"
exits 3 on office review $(waiting)
run on office conflicts; run on office resolve --ours --table sites; run on office resolve --theirs
must on office sync -m "The weir stays"
want "the samples" "$(ask office "SELECT label FROM samples")" S1
