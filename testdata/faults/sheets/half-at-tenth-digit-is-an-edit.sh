#!/usr/bin/env bash
# LibreOffice shows the untouched latitude 52.209765575 to ten digits as 52.20976558, and saves it so. Expected: that is no edit, as
# files.md says of "the same to nine digits or more". With CONTROL=1 the last digit is a 7, and not a half.
. "$(dirname "$0")/../lib.sh"
was=$(pick 52.209765575 52.209765577)
alone "CREATE TABLE sites (id INTEGER PRIMARY KEY, lat REAL); INSERT INTO sites VALUES (1, $was)"
must on office export sites sites.csv
printf 'id,lat\n1,52.20976558\n' >sites.csv
try office import sites sites.csv --update
want "the latitude" "$(ask office "SELECT lat FROM sites")" "$was"
