# Y143. The office deletes a count, and then keeps totals from a join in a table. Ben's deletion of that count waits. The control's totals need no join.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, depth REAL); INSERT INTO sites VALUES ('A', 1), ('B', 2);
  CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER);
  INSERT INTO birds VALUES (1, 'A', '2026-05-01', 'owl', 2), (2, 'A', '2026-05-02', 'owl', 3), (3, 'B', '2026-05-01', 'tit', 4),
    (4, 'B', '2026-05-02', 'tit', 5), (5, 'A', '2026-05-03', 'owl', 99)" ben
edit office "DELETE FROM birds WHERE id = 5"
save office "CREATE TABLE totals (site TEXT, species TEXT, n INTEGER, PRIMARY KEY (site, species));
  INSERT INTO totals SELECT site, species, sum(n) FROM birds $(pick "JOIN sites ON code = site WHERE depth < 5" "") GROUP BY 1, 2"
edit ben "DELETE FROM birds WHERE id = 5"
run on ben sync
want "his sync's exit code" "$code" 0
