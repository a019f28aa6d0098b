# Y39. A query had made the sample of the locked weir, so that its cascade lists none. Keeping the weir brings the ford's false samples back.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir'), ('ford');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE);
  INSERT INTO samples VALUES ('false', 'ford'), ('spilt', 'ford')" ben
save office "INSERT INTO samples $(pick "SELECT 'S1', code FROM sites WHERE code = 'weir'" "VALUES ('S1', 'weir')")"
must on ben sync
edit ben "DELETE FROM samples WHERE label = 'false'"
clash ben "DELETE FROM samples WHERE label = 'spilt'; DELETE FROM sites WHERE code = 'weir'"
exits 3 on office review $(waiting)
run on office resolve --ours --table sites; run on office resolve --theirs
must on office sync -m "The weir stays"
want "the samples" "$(ask office "SELECT label FROM samples")" S1
