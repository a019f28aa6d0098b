# Y39. The locked weir has too many samples for its cascade to list. Keeping it brings the ford's false sample back.
. "$(dirname "$0")/../../lib.sh"
own_settings
n=$(pick 5000 50)
RULES="locked sites most-rows 10000" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir'), ('ford');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES ('false', 'ford');
  INSERT INTO samples VALUES $(seq -s, -f "('S%g','weir')" "$n")" ben
edit ben "DELETE FROM samples WHERE label = 'false'"
clash ben "DELETE FROM sites WHERE code = 'weir'"
exits 3 on office review $(waiting)
run on office resolve --ours --table sites; run on office resolve --theirs
must on office sync -m "The weir stays"
want "the samples" "$(ask office "SELECT site, count(*) FROM samples GROUP BY 1")" "weir,$n"
