# T71. A28 with a sync that 0.5.0 held. The curator reviews it after the upgrade, and keeps the site. Its moved sample stays deleted, with no word.
# In the control Bob syncs after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites);
  INSERT INTO sites VALUES (1, 'weir'), (2, 'ford'); INSERT INTO samples VALUES ('moved', 1)" ann bob
save ann "INSERT INTO samples VALUES ('new', 2)"
edit bob "UPDATE samples SET site = 2"
edit bob "DELETE FROM samples WHERE site = 2; DELETE FROM sites WHERE id = 2"
triggered || new
exits 3 on bob sync
new
must on office sync
run on office verify --merges
! grep -q 'earlier rules' <<<"$said" || right "that hold is listed"
exits 3 on office review; run on office resolve --ours; must on office sync -m "The ford stays"
want "the samples" "$(ask office "SELECT label FROM samples")" "moved new"
