# Y52. Visits were seeded from the list of sites. Keeping a site that the office has deleted deletes its visit, with the count in it.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES ('s1', 'weir'), ('s2', 'ford');
  CREATE TABLE visits (code TEXT, month TEXT, fish INTEGER, PRIMARY KEY (code, month))" ana ben
save office "INSERT INTO visits (code, month) $(pick "SELECT code, 'may' FROM sites" "VALUES ('s1', 'may'), ('s2', 'may')")"
must on ben sync; save ben "UPDATE visits SET fish = 44 WHERE code = 's2'"
save office "DELETE FROM sites WHERE code = 's2'"
clash ana "UPDATE sites SET name = 'Ford' WHERE code = 's2'"
exits 3 on office review
run on office resolve --theirs
must on office sync -m "The site stays"
want "Ben's count" "$(ask office "SELECT fish FROM visits WHERE code = 's2'")" 44
