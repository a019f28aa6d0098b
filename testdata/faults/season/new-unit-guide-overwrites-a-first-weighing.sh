# J4 has no mass when the unit changes. The office then weighs it: 555 mg. Ana, who is away, weighs it too, and adds J5.
# The curator then follows docs/guides/units.md. Right: J4 keeps its 555, and J5 is converted. In the control she leaves J4 alone.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE catches (jar TEXT PRIMARY KEY, mass_g REAL); INSERT INTO catches VALUES ('J4', NULL)" ana
send office "ALTER TABLE catches ADD COLUMN mass_mg REAL; UPDATE catches SET mass_mg = mass_g * 1000; ALTER TABLE catches DROP COLUMN mass_g"
send office "UPDATE catches SET mass_mg = 555"
send ana "UPDATE catches SET mass_g = $(pick 1.5 NULL); INSERT INTO catches VALUES ('J5', 2)" 3
open_review; convert; finish_review
want "the masses" "$(mass J4) $(mass J5)" "555.0 2000.0"
