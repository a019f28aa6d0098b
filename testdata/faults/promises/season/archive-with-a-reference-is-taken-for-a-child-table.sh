# Y96. A site moves to a table of retired ones, which refers to each one's successor. Keeping a stale addition leaves it in both. The control has no foreign key.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, herons COUNTER); INSERT INTO sites VALUES ('A', 'weir', 10), ('B', 'ford', 20);
  CREATE TABLE retired (code TEXT PRIMARY KEY, name TEXT, herons COUNTER, successor TEXT $(pick "REFERENCES sites" ""))" ben
save office "INSERT INTO retired SELECT *, 'B' FROM sites WHERE code = 'A'; DELETE FROM sites WHERE code = 'A'"
clash ben "UPDATE sites SET herons = herons + 1 WHERE code = 'A'"
must on office sync; exits 3 on office review; run on office resolve --theirs; must on office sync -m "The site stays"
want "all herons" "$(ask office "SELECT sum(herons) FROM (SELECT herons FROM sites UNION ALL SELECT herons FROM retired)")" 31
