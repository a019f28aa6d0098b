#!/usr/bin/env bash
# The office has replaced grams with milligrams, and deleted J2. Ana has corrected both masses. The curator follows docs/guides/units.md:
# she settles the row first, converts the masses, and takes ours for the column, "which drops it again". She never writes in the grams.
# Right: the grams are gone. Today they land again, with no word. Control: she settles the row with ours.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE catches (jar TEXT PRIMARY KEY, g REAL); INSERT INTO catches VALUES ('J1', 1), ('J2', 2)" ana
save office "ALTER TABLE catches ADD mg REAL; UPDATE catches SET mg = g * 1000; ALTER TABLE catches DROP g; DELETE FROM catches WHERE jar = 'J2'"
clash ana "UPDATE catches SET g = g + 5"
exits 3 on office review
triggered && side=theirs || side=ours
step office resolve --$side --where "kind = 'delete'"
must on office sql "UPDATE catches SET mg = g * 1000"
does office resolve --ours --table catches --where "kind = 'schema' AND column_name = 'g'"
must on office sync -m review
want "J1" "$(ask office "SELECT * FROM catches WHERE jar = 'J1'")" J1,6000.0
