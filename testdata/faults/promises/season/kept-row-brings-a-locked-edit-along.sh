# A70: Ben changes a site's locked owner and its note, and later deletes it. The curator keeps the site, and his owner lands with no question.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked sites.owner" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, owner TEXT, note TEXT, depth REAL); INSERT INTO sites VALUES ('weir', 'mill', NULL, 1)" ana ben
save ana "UPDATE sites SET depth = 2"
edit ben "UPDATE sites SET owner = '$(pick ben mill)', note = 'dry'"
clash ben "DELETE FROM sites"
exits 3 on office review $(waiting)
run on office conflicts
must on office sql "UPDATE trail_conflicts SET take = 'ours'"
want "the site" "$(ask office "SELECT owner, note FROM sites")" mill,dry
want "the question" "$(ask office "SELECT column_name, theirs FROM trail_conflicts")" "$(pick owner,ben "")"
