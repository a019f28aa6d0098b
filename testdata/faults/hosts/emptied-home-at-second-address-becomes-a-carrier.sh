#!/usr/bin/env bash
# Ana joined in camp, from the stick, and has never reached the home. She has its share under another path than the office does, as Z:\rivers is /srv/rivers.
# The home is emptied, and her sync is the first to arrive. Right: the office can name an empty host by force, and everybody's rows arrive. Control: she comes later.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ben; save ben "INSERT INTO t VALUES (2)"
must on office invite "$W/ana.invitation" --name "ana <ana@example.org>" --no-key
must on office remote add stick "$W/stick"; must on office sync stick
XDG_CONFIG_HOME=$W/settings/ana must "$T" join ana.invitation ana --from "$W/stick"
must ln -s "$W" Z
edit ana "INSERT INTO t VALUES (1)"; must on ana remote add home "$W/Z/host"

rm -rf host; mkdir host
triggered && runs ana sync home
runs office sync; runs office remote recover
if triggered; then
  refuses 'empty host' office remote home origin --force || wrong "a used carrier was named"
  mkdir next; must on office remote add next "$W/next"; does office remote home next --force; does office sync next
  does ana remote add next "$W/next"; does ana sync next; does ben remote set origin "$W/next"; does ben sync; does office sync next
else
  does office sync; does ana sync home; does ben sync; does office sync
fi
want "the office's rows" "$(ask office "SELECT id FROM t")" "1 2"
