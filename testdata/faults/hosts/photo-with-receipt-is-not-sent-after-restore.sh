#!/usr/bin/env bash
# Ana joined from the stick. Her photo goes home with Ben, by the stick, and the stick tells her so. An older backup of the home is restored, which she can't notice.
# Her own sync then brings the row home, and says "saved". Right: the photo can be opened. Control: she has not heard that it had arrived.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)" ben
must on ben remote add stick "$W/stick"; must on ben sync stick; must "$T" clone "$W/stick" ana
backup
echo weir >weir.jpg; save ana "INSERT INTO t VALUES (1, attach('weir.jpg'))"
must on ben sync stick; must on ben sync; must on ben sync stick
triggered && must on ana sync
put_back backup
must on ana remote add home "$W/host"; does ana sync home
look; runs new sql "SELECT writefile('out.jpg', photo) FROM t"
want "the photo" "$(cat out.jpg)" weir
