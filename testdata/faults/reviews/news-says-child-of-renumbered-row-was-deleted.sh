#!/usr/bin/env bash
# Ben makes the weir site 2, and Ana site 3. Its plot's key holds the site, and follows. The curator upholds Ana's number.
# Right: Ben isn't told that the plot was deleted, since it is there. Control: the plot has a key of its own.
. "$(dirname "$0")/../lib.sh"
triggered && key="site, k" || key=k
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE plots (site INT REFERENCES sites ON UPDATE CASCADE, k INT, note TEXT, PRIMARY KEY ($key)); INSERT INTO plots VALUES (1, 1, 'reeds')" ana ben
save ben "UPDATE sites SET id = 2"
clash ana "UPDATE sites SET id = 3"
exits 3 on office review; finish office theirs; must on office sync -m review
does ben sync
given "the plots" "$(ask ben "SELECT * FROM plots")" 3,1,reeds
! grep -q 'plots.*deleted the row' <<<"$said" || wrong "he is told that the plot was deleted"
