# Y80. Ana has heard of a copy, but not that it took its original's name. Her count lands in the original, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana
save office "CREATE TABLE better (plot TEXT PRIMARY KEY, cover INTEGER NOT NULL); INSERT INTO better SELECT * FROM covers"
! triggered || must on ana sync
save office "ALTER TABLE covers RENAME TO backup; ALTER TABLE better RENAME TO covers"
edit ana "INSERT INTO covers VALUES ('p3', 5)"
run on ana sync; ((code != 3)) || right "it waits"
want "the covers" "$(ask ana "SELECT * FROM covers")" "p1,10 p3,5"
