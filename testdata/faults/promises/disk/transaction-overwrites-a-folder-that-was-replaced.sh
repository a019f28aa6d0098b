#!/usr/bin/env bash
# E12. Ana has begun a transaction in the SQL shell. A copy with a commit of its own takes her folder's place, and she ends the transaction.
# Right: the copy keeps its commit. In the control the copy comes before the transaction.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$COUNTS_AND_VISITS" ana
cp -a ana copy; edit copy "INSERT INTO counts VALUES (1, 5, NULL)"
replace() { mv ana old; mv copy ana; }
triggered || replace
shell ana; type_in "BEGIN"; type_in "INSERT INTO counts VALUES (2, 6, NULL)"
triggered && replace
type_in "COMMIT"; printf '\4' >&3
want "the copy's count" "$(ask ana "SELECT n FROM counts WHERE id = 1")" 5
