#!/usr/bin/env bash
# Y162. The office empties a table by mistake, and reverts that at once. Ben has just added a column to another table.
# Later the office adds a year with the default 2025, and then makes the default 2026. Ana, who has been away, brings a row.
# Right: it lands with 2025, as all rows have. None can have missed a correction, since all were back before the column came.
# CONTROL=1: Ben corrects a row of that other table instead.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE plots (plot TEXT PRIMARY KEY, n INTEGER); CREATE TABLE crew (name TEXT PRIMARY KEY);
  INSERT INTO plots VALUES ('p1', 10), ('p2', 20); INSERT INTO crew VALUES ('Anna')" ana ben
save ben "$(pick "ALTER TABLE crew ADD phone TEXT" "UPDATE crew SET name = 'Ana'")"
edit office "DELETE FROM plots"; must on office tag slip; must on office sync
must on office revert slip; must on office sync
save office "ALTER TABLE plots ADD year INTEGER DEFAULT 2025"
save office "ALTER TABLE plots ALTER year SET DEFAULT 2026"
edit ana "INSERT INTO plots VALUES ('p3', 30)"; run on ana sync
want "the exit code and the years" "$code $(ask ana "SELECT year FROM plots")" "0 2025 2025 2025"
