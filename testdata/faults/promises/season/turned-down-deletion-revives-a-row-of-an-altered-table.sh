# Y81. As Y39, but Ben's sync also adds a column to the samples. Keeping the weir brings the ford's false sample back.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir'), ('ford');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE);
  INSERT INTO samples VALUES ('S1', 'weir'), ('false', 'ford')" ben
edit ben "$(pick "ALTER TABLE samples ADD depth INTEGER;" "") DELETE FROM samples WHERE label = 'false'"
clash ben "DELETE FROM sites WHERE code = 'weir'"
exits 3 on office review $(waiting)
run on office resolve --ours --table sites; run on office resolve --theirs
must on office sync -m "The weir stays"
want "the samples" "$(ask office "SELECT label FROM samples")" S1
