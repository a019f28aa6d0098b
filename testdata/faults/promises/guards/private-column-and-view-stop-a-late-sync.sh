# One table has a private column, and another a view. The office changes a unit as docs/guides/units.md says, while Ana is away.
# Right: her visit lands, and her jar waits for a review that opens. CONTROL=1: the column is plain.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE owners (id INTEGER PRIMARY KEY, phone $(pick 'PRIVATE(office)' TEXT)); CREATE TABLE visits (id INTEGER PRIMARY KEY, day DATE);
  CREATE TABLE catches (jar TEXT PRIMARY KEY, mass_g REAL); INSERT INTO catches VALUES ('J0', 0.75); CREATE VIEW jars AS SELECT jar FROM catches" ana
save office "ALTER TABLE catches ADD COLUMN mass_mg REAL; UPDATE catches SET mass_mg = mass_g * 1000; ALTER TABLE catches DROP COLUMN mass_g"
edit ana "INSERT INTO visits VALUES (1, '2026-05-04'); INSERT INTO catches VALUES ('J1', 0.25)"; run on ana sync; syncs office
want "the visits" "$(ask office "SELECT count(*) FROM visits")" 1
run on office review
want "the review's exit, and its conflict rows" "$code $(ask office "SELECT table_name || ' ' || column_name FROM trail_conflicts")" "3 catches mass_g"
