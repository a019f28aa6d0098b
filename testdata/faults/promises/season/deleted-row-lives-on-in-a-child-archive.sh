# Y121. A site moves to a table that refers to the sites, and its successor is filled in later. Ben's stale deletion lands unasked, and the copy stays. The control fills in none.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, herons COUNTER); INSERT INTO sites VALUES ('A', 'weir', 10), ('B', 'ford', 20);
  CREATE TABLE retired (code TEXT PRIMARY KEY, name TEXT, herons COUNTER, successor TEXT REFERENCES sites)" ben
save office "INSERT INTO retired SELECT *, NULL FROM sites WHERE code = 'A'; DELETE FROM sites WHERE code = 'A'"
! triggered || save office "UPDATE retired SET successor = 'B'"
edit ben "DELETE FROM sites WHERE code = 'A'"
run on ben sync; ((code != 3)) || right "it waits"
want "the retired sites" "$(ask ben "SELECT count(*) FROM retired")" 0
