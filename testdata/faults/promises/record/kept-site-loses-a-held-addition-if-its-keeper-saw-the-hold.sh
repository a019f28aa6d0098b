# B57. The weir has 10. Ana adds 3 and later deletes it, which waits, since Ben has added 5. She deletes it again, and that lands.
# Ben, who has synced since the hold, adds 100. The office keeps that, and the weir comes back without Ana's 3. Nobody is asked.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 10)" ana ben
edit ana "UPDATE sites SET n = n + 3"; save ben "UPDATE sites SET n = n + 5"; clash ana "DELETE FROM sites"
if triggered; then must on ben sync; fi
save ana "DELETE FROM sites"; clash ben "UPDATE sites SET n = n + 100"
must on office sync; exits 3 on office review; run on office conflicts; must on office resolve --theirs; must on office sync -m review
want "the weir's count" "$(ask office 'SELECT n FROM sites')" 118
