#!/usr/bin/env bash
# The crew's stick has got the home's drive letter. The office follows the sync's advice and names it the home by force, which is refused,
# since the stick has a row that the home has not taken. The real home is then put back.
# Right: exit 1 changed nothing, so the office syncs with the home as before. Control: it doesn't try to name the stick.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (id INTEGER PRIMARY KEY)" ana
must on office rule locked species; rules; must on ana sync
must on ana remote add stick "$W/stick"; save ana "INSERT INTO species VALUES (1)" stick
edit office "INSERT INTO t VALUES (1)"

mv host unplugged; mv stick host
refuses "$ANOTHER" office sync || broke "the stick passed for the home"
if triggered; then refuses "$ANOTHER|rule" office remote home origin --force || broke "the stick was named"; fi
mv host stick; mv unplugged host

does office sync
look; want "the rows at home" "$(ask new "SELECT id FROM t")" 1
