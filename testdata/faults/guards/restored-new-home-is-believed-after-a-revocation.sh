#!/usr/bin/env bash
# P77, P89. The home is moved by force. Later the new home is backed up, Mal lands a row there, and Ana fetches it. That backup is restored, and the office revokes Mal
# before Ana syncs. Right: the row is on main once the office takes the fork. Control: the home was never moved.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules
if triggered; then
  mv host moved; must on office remote set origin "$W/moved"; must on office remote recover; must on office remote home origin --force; must on office sync
  home=moved
else
  home=host
fi
joins mal; joins ana; save mal "INSERT INTO t VALUES (1, '')"; save ana "INSERT INTO t VALUES (2, '')"; must on office sync
must cp -a $home backup; save mal "INSERT INTO t VALUES (3, 'honest')"; must on ana sync
rm -r $home; must cp -a backup $home
must on office members revoke mal@example.org
mend ana; take_forks office; runs office verify --merges; want "the exit code of verify" $code 0
want "Mal's row on main" "$(ask office "SELECT v FROM t WHERE id = 3")" honest
