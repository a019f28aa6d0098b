#!/usr/bin/env bash
# Names are filled in by a look-up formula that fails for two rows, and the sheet is saved as CSV. A workbook with those cells is refused.
# The two names stay, or the import asks.
# CONTROL=1 has no failed look-up.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
must on office sql "CREATE TABLE taxa (id INTEGER PRIMARY KEY, name TEXT)"
must on office sql "INSERT INTO taxa VALUES (1, 'Salmo truta'), (2, 'Esox lucius'), (3, 'Perca fluviatilis')"
must on office commit -m Taxa
must on office export taxa out.csv
sed -i 's/truta/trutta/' out.csv
control || sed -i 's|Esox lucius|#N/A|; s|Perca fluviatilis|#REF!|' out.csv
if triggered; then answers_respelled keep office taxa out.csv --update; else works on office import taxa out.csv --update; fi
want "the names" "$(ask office "SELECT name FROM taxa ORDER BY id")" "Salmo trutta Esox lucius Perca fluviatilis"
