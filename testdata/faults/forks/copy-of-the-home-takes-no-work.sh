#!/usr/bin/env bash
# The crew's stick is a copy of the home's files. Right: a sync with nothing to send only reads, and doesn't say "saved". Work is refused by sync and by push,
# the stick stays as it was, and the work lands at home. Control: the stick is a former home, which refuses any sync.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana; home=origin
if triggered; then
  cp -r host stick; must on ana remote add stick "$W/stick"; closed=stick
else
  must on office remote add next "$W/next"; must on office sync next; must on office remote home next
  must on ana remote add next "$W/next"; ln -s host stick; closed=origin home=next
fi
cp stick/manifest before
if triggered; then does ana sync $closed; else refuses 'takes no work' ana sync $closed || wrong "a former home is not refused"; fi
grep -q '^saved' "$W/said" && wrong "it says saved"
edit ana "INSERT INTO t VALUES (1)"
for command in sync push; do refuses 'takes no work' ana $command $closed || wrong "$command is not refused"; done
cmp before stick/manifest || wrong "the stick has changed"
does ana sync $home; does office sync $home
want "the rows at home" "$(ask office "SELECT id FROM t")" 1
