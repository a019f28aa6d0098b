#!/usr/bin/env bash
# Last year's days are TEXT and this year's are DATE. A view puts both together, and names its columns by their tables.
# Right: the view's column is called day, as in SQLite. In the control both columns are TEXT.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE old (day TEXT, n INTEGER); INSERT INTO old VALUES ('2023-05-01', 1);
  CREATE TABLE visits (day $(pick DATE TEXT), n INTEGER); INSERT INTO visits VALUES ('2024-03-01', 2);
  CREATE VIEW every AS SELECT o.day, o.n FROM old o UNION ALL SELECT v.day, v.n FROM visits v"
want "the headings of the view's export" "$(on office export every - | head -n 1 | tr -d '\r')" day,n
want "its days" "$(ask office "SELECT day FROM every ORDER BY n")" "2023-05-01 2024-03-01"
want "the heading of a quoted column" "$(on office sql --format csv 'SELECT "day" FROM old UNION SELECT day FROM visits' | head -n 1 | tr -d '\r')" day
