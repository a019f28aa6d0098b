#!/usr/bin/env bash
# NA is the code of a woodrat, and the table has one. In R, Ana reads an export with na = "", corrects a DM to that code, and adds
# another woodrat. The file is what readr's write_csv then saves, with NA for the missing weight too.
# Right: both are NA, or a refusal that asks what NA means. The control uses the code NL.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE catches (id INTEGER PRIMARY KEY, species TEXT, grams INTEGER); INSERT INTO catches VALUES (1, 'DM', NULL), (2, 'DM', 170), (3, 'NA', 150)"
must on office export catches catches.csv
rat=$(pick NA NL)
printf '%s\n' id,species,grams 1,DM,NA "2,$rat,170" 3,NA,150 "4,$rat,180" | saves catches.csv
doubtful '\bNA\b' office catches catches.csv --update
want species "$(ask office "SELECT coalesce(species, 'NULL') FROM catches")" "DM $rat NA $rat"
