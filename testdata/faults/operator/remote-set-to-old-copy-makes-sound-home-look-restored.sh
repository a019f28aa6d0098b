#!/usr/bin/env bash
# A stick has a copy of the home's files from before a move. Ana points origin at it by mistake, and follows the advice to recover it. She is told that it is a carrier,
# and points origin at the home again. Right: that is refused at first, or her sync with the sound home works. Control: she makes no mistake.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana
must cp -r host stick
must on office remote add new "$W/home"; must on office sync new; must on office remote home new
must on ana remote set origin "$W/home"; save ana "INSERT INTO t VALUES (1)"
edit ana "INSERT INTO t VALUES (2)"
if triggered && ! refuses 'survey|carrier|copy' ana remote set origin "$W/stick"; then
  if [ "${CASE:-}" = unrecovered ]; then runs ana sync; else mend ana; fi
  does ana remote set origin "$W/home"
fi
does ana sync
look "$W/home"; want "the rows at home" "$(ask new "SELECT id FROM t")" "1 2"
