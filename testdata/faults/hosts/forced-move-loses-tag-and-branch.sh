#!/usr/bin/env bash
# Ben shares a tag and a side branch, the office fetches both, and his laptop is lost. The home is then lost too, and the office names a new
# one with --force, as docs/hosts.md says. Expected: the new home gets the tag and the branch, as an emptied host at the old address would.
# CONTROL=1: the old home still works during the move.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'base')" ben
must on ben branch lab; must on ben switch lab; save ben "INSERT INTO t VALUES (2, 'assay')"; must on ben switch main
must on ben tag season; must on ben push origin season; rm -rf ben
must on office sync; must on office sql --at origin/lab "SELECT 1"; must on office sql --at season "SELECT 1"
triggered && rm -rf host
must on office remote add second "$W/second"; must on office sync second
does office remote home second --force; does office sync second; does office remote recover second; does office sync second; runs office status
look "$W/second"
want "the tag, and the side branch's row, on the new home" "$(on new tag | grep -c season) $(on new sql --at origin/lab --format csv "SELECT v FROM t" | grep -c '^assay')" "1 1"
