# Y142. Ana deletes site A, and then gives each other site a plot A. Ben's deletion of that site waits. The control calls the plots P.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES ('A', 'weir'), ('B', 'ford'), ('C', 'mill');
  CREATE TABLE plots (site TEXT REFERENCES sites, code TEXT, name TEXT, PRIMARY KEY (site, code))" ana ben
edit ana "DELETE FROM sites WHERE code = 'A'"
save ana "INSERT INTO plots SELECT code, '$(pick A P)', 'first plot' FROM sites"
edit ben "DELETE FROM sites WHERE code = 'A'"
run on ben sync
want "his sync's exit code, and the plots" "$code $(ask ben "SELECT count(*) FROM plots")" "0 2"
