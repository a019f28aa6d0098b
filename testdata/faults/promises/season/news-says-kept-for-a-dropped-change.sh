# Y29: Ana and Ben each take 6 from 10, and the curator takes his. Ana is told that hers was kept.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE stock (item TEXT PRIMARY KEY, n COUNTER CHECK (n >= 0)); INSERT INTO stock VALUES ('rings', 10)" ana ben
save ana "UPDATE stock SET n = n - 6"
clash ben "UPDATE stock SET n = n - $(pick 6 7)"
exits 3 on office review; run on office resolve --theirs; must on office sync -m "Ben has the rings"
run on ana sync
! grep -q "kept yours" <<<"$said" || wrong "her change was dropped"
