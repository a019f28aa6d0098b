#!/usr/bin/env bash
# A108. Ann adds 5 to a count, and then deletes its locked site. The curator answers ours. Cy, who hasn't heard, adds 1.
# Right: his addition lands, and gives 16. Control: he has heard.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE counts (id TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE, n COUNTER); INSERT INTO counts VALUES ('C1', 'A', 10)" ann cy
rules locked sites; hears ann cy
edit ann "UPDATE counts SET n = n + 5"
clash ann "DELETE FROM sites WHERE code = 'A'"
hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
must on office resolve --ours; must on office sync -m "The site stays"
triggered || hears cy
edit cy "UPDATE counts SET n = n + 1"; run on cy sync; hears office
want "the count" "$(ask office "SELECT n FROM counts")" 16
