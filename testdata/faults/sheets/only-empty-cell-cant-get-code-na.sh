#!/usr/bin/env bash
# NA is the code of a woodrat. An export has one empty cell, a species, and Ana types NA into it.
# Right: the species is NA, or a refusal that asks what NA means. The control uses the code NL.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE catches (id INTEGER PRIMARY KEY, species TEXT, grams INTEGER); INSERT INTO catches VALUES (1, 'DM', 40), (2, NULL, 160), (3, 'DO', 50)"
must on office export catches catches.csv
rat=$(pick NA NL)
printf '%s\n' id,species,grams 1,DM,40 "2,$rat,160" 3,DO,50 > catches.csv
doubtful '\bNA\b' office catches catches.csv --update
want species "$(ask office "SELECT coalesce(species, 'NULL') FROM catches")" "DM $rat DO"
