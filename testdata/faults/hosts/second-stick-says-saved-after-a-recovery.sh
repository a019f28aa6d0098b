#!/usr/bin/env bash
# Ben's work goes home by Cy's stick, and the home is emptied. Cy tells her stick, and Ana, who lacks that work, tells another.
# Ana recovers the home, and then syncs with Cy's stick. Expected: Ben is not told that his work is saved until the home has it.
# CONTROL=1: Ana has his work before the loss, so her recovery puts it back.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana cy
for who in ana cy; do must on $who remote add stick "$W/$who-stick"; must on $who sync stick; done
must "$T" clone "$W/cy-stick" ben; save ben "INSERT INTO t VALUES (1)"
must on cy sync stick; must on cy sync; must on cy sync stick
triggered || must on ana sync
find host -mindepth 1 -delete
for who in cy ana; do ! quiet $who sync || broke "the loss was not noticed"; must on $who sync stick; done
must on ana remote recover; must on ana sync; must on ana remote add other "$W/cy-stick"
doubt() { must on ana sync other; must on ben sync; want "Ben's doubt $1" "$(json 'bool(j.get("doubted"))' ben status)" "$2"; }
doubt "after the recovery" "$(pick True False)"
must on ana sync; doubt "once the home has all" False
look; want "the rows" "$(ask new "SELECT id FROM t")" 1
