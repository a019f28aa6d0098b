#!/usr/bin/env bash
# lag(total, 1, 50) gives the year before's total of decimal_sum, or 50 for the first year. Expected: the 50 sorts between 9 and 100.
# CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (year INTEGER PRIMARY KEY, cost DECIMAL(8,2)); INSERT INTO bills VALUES (2024, 9), (2025, 100), (2026, 1);
  CREATE VIEW totals AS SELECT year, $(pick decimal_sum sum)(cost) AS total FROM bills GROUP BY year"
want "the years, by the total before" "$(ask office "SELECT year FROM (SELECT year, lag(total, 1, 50) OVER (ORDER BY year) AS before FROM totals)
  ORDER BY before")" "2025 2024 2026"
