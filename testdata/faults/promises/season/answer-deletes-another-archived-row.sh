# Y51. Two tables go into one archive. The answer for a deleted fish count deletes the bird count of that plot, and the false count stays.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE fish (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO fish VALUES ('p1', 10), ('p2', 999);
  CREATE TABLE birds (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO birds VALUES ('$(pick p2 p9)', 77);
  CREATE TABLE archive (kind TEXT, plot TEXT, n INTEGER, PRIMARY KEY (kind, plot))" ana
save office "INSERT INTO archive SELECT 'birds', * FROM birds; INSERT INTO archive SELECT 'fish', * FROM fish; DELETE FROM fish; DELETE FROM birds"
edit ana "DELETE FROM fish WHERE plot = 'p2'"
run on ana sync
if ((code == 3)); then exits 3 on office review; run on office resolve --theirs; fi
must on office sync -m "Her deletion stands"
want "the birds" "$(ask office "SELECT n FROM archive WHERE kind = 'birds'")" 77
want "the fish" "$(ask office "SELECT n FROM archive WHERE kind = 'fish'")" 10
