#!/usr/bin/env bash
# A stick has a copy of the home's files from before a move. While the home's drive is unplugged, Ana points origin at the stick by mistake, and follows the advice
# to recover it. She then points origin at the home again. Right: that is refused at first, or her sync with the sound home works. Control: the drive is plugged in.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana
must cp -r host stick
must on office remote add new "$W/home"; must on office sync new; must on office remote home new
must on ana remote set origin "$W/home"; save ana "INSERT INTO t VALUES (1)"
edit ana "INSERT INTO t VALUES (2)"
triggered && mv home unplugged
refuses 'survey|carrier|copy' ana remote set origin "$W/stick" || { runs ana sync; runs ana remote recover; runs ana sync; }
triggered && mv unplugged home
does ana remote set origin "$W/home"; does ana sync
look "$W/home"; want "the rows at home" "$(ask new "SELECT id FROM t")" "1 2"
