# T80. J10 with a refresh that 0.5.0 made, which noted too little. After the upgrade, a script's stale 6 overwrites Ben's 7 unasked.
# In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO s VALUES (1, 5)" ben
must on office link "$W/f.sqlite"
save ben "UPDATE s SET n = 7"; must on office sync
save ben "ALTER TABLE s ADD COLUMN m INTEGER; UPDATE s SET m = n; ALTER TABLE s DROP COLUMN n; ALTER TABLE s RENAME m TO n"; must on office sync
T=$NEW
lite f.sqlite "UPDATE s SET n = 6"
run on office sync
clashed && right "a clash"
want "the count" "$(ask office "SELECT n FROM s")" 7
