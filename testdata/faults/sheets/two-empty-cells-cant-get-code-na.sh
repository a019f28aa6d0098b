#!/usr/bin/env bash
# NA is the code of a woodrat, which the table doesn't have yet. The office fills the only two empty cells of an export with it.
# Right: both are NA, or a refusal that asks what NA means. The control uses the code NL.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE catches (id INTEGER PRIMARY KEY, species TEXT, grams INTEGER); INSERT INTO catches VALUES (1, NULL, 160), (2, 'DM', 40), (3, NULL, 150)"
must on office export catches catches.csv
rat=$(pick NA NL)
sed -i "s/,,/,$rat,/" catches.csv
doubtful '\bNA\b' office catches catches.csv --update
want species "$(ask office "SELECT coalesce(species, 'NULL') FROM catches")" "$rat DM $rat"
