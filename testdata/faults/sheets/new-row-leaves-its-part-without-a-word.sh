#!/usr/bin/env bash
# Somebody adds a site to the north's part, and leaves its region empty. It is then in no region's part.
# The site stays in her file, or the commit says that a row has left it.
# CONTROL=1 fills the region in.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
must on office sql "CREATE TABLE sites (id INTEGER PRIMARY KEY, region TEXT, name TEXT)"
must on office sql "INSERT INTO sites VALUES (1, 'north', 'weir'), (2, 'south', 'ford')"
must on office commit -m Sites
must on office link north.gpkg --only "sites WHERE region = 'north'"
region=NULL
control && region="'north'"
must sqlite3 north.gpkg "INSERT INTO sites (id, region, name) VALUES (9, $region, 'pond')"
works on office commit -m "A new site"
! control && grep -qiE '\bpart\b|condition' <<<"$said" && exit 0
want "the site in the survey" "$(ask office "SELECT name FROM sites WHERE id = 9")" pond
want "the site in her file" "$(sqlite3 north.gpkg "SELECT count(*) FROM sites WHERE id = 9")" 1
