#!/usr/bin/env bash
# H48. Ana joined from the stick. She photographs the weir, and later replaces that photo. Both go home with Ben, and the stick tells her so.
# An older backup of the home is restored, which she can't notice. She fetches from the home, and her sync then says "saved".
# Right: the photo of her first commit can be opened. Control: she doesn't fetch first.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)" ben
must on ben remote add stick "$W/stick"; must on ben sync stick; must "$T" clone "$W/stick" ana
backup
echo june >june.jpg; save ana "INSERT INTO t VALUES (1, attach('june.jpg'))"
first=$(on ana log -n 1 --json | grep -oE '[0-9a-f]{64}' | head -1)
echo july >july.jpg; save ana "UPDATE t SET photo = attach('july.jpg')"
must on ben sync stick; must on ben sync; must on ben sync stick; must on ana sync; must on ana gc
put_back backup
must on ana remote add home "$W/host"
triggered && must on ana fetch home
does ana sync home; does ana sync home
look; runs new sql --at "$first" "SELECT writefile('out.jpg', photo) FROM t"
want "the first photo" "$(cat out.jpg)" june
