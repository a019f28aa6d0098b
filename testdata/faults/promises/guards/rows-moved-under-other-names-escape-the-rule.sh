# I18. A curator who has not heard of a rule moves its rows into an older table with other column names, and drops the first.
# A third table has the rule's column. In the control it doesn't.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, approved BOOLEAN, n INTEGER); INSERT INTO visits VALUES (1, true, 5);
  CREATE TABLE trips (id INTEGER PRIMARY KEY, done BOOLEAN, n INTEGER);
  CREATE TABLE orders (id INTEGER PRIMARY KEY, $(pick approved paid) BOOLEAN)" ana tom
rules curators office@example.org,tom@example.org; syncs tom
rules curators office@example.org,tom@example.org frozen "visits WHERE approved"
edit tom "INSERT INTO trips SELECT * FROM visits; DROP TABLE visits"; run on tom sync; ((code == 3)) && right "the drop waits"
syncs ana; edit ana "UPDATE trips SET n = 0"; run on ana sync
want "the approved count" "$(shared "SELECT n FROM trips")" 5
