# J50. A private REAL has no type in a linked .sqlite file. Once its first cell is a number, R reads every sealed cell as 0.
# Right: the other values stay, or the zeros clash. Wrong: a non-reader's sync writes 0 over all of them.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, eggs INTEGER, lat PRIVATE(office, REAL)); INSERT INTO nests VALUES (1, 1, 50.5), (2, 2, 52.25), (3, 3, 53.75)" ana
must on ana link "$W/l.sqlite"
lite l.sqlite "UPDATE nests SET lat = $(pick 51.5 "'51.5'") WHERE id = 1"
Rscript -e 'library(DBI); db <- dbConnect(RSQLite::SQLite(), "l.sqlite"); d <- dbReadTable(db, "nests"); d$eggs[2] <- 9L
  dbWriteTable(db, "nests", d, overwrite = TRUE); dbDisconnect(db)' || broke "R failed"
run on ana sync; ((code == 3)) && right "it asks"
syncs office
want "the latitudes" "$(ask office "SELECT reveal(lat) FROM nests")" "51.5 52.25 53.75"
