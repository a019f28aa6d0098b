#!/usr/bin/env bash
# A contractor works on an export as a shapefile, which holds 254 bytes of a text, and edits another row.
# The long note keeps its end, or the import asks.
# CONTROL=1 has a note that fits.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
times=12
control && times=3
note="$(printf 'The left bank has slipped again. %.0s' $(seq $times))Do not wade here."
must on office sql "CREATE TABLE sites (id INTEGER PRIMARY KEY, longitude REAL, latitude REAL, note TEXT, depth INTEGER)"
must on office sql "INSERT INTO sites VALUES (1, 36.5, 1.25, '$note', 5), (2, 36.75, 1.5, 'Dry', 6), (3, 37, 1.75, 'Deep', 7)"
must on office commit -m Sites
must on office export sites out.gpkg
must ogr2ogr sites.shp out.gpkg sites
must ogrinfo sites.shp -dialect sqlite -sql "UPDATE sites SET depth = 9 WHERE id = 2"
must ogr2ogr back.gpkg sites.shp
if triggered; then answers_respelled keep office sites back.gpkg --update; else works on office import sites back.gpkg --update; fi
want "the edit" "$(ask office "SELECT depth FROM sites WHERE id = 2")" 9
want "the note's length" "$(ask office "SELECT length(note) FROM sites WHERE id = 1")" "${#note}"
