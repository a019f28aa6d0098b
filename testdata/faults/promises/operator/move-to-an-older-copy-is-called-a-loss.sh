#!/usr/bin/env bash
# T24. The home's files are copied to a new server. Ana saves a row, and the office then moves the home there, which brings her row along.
# Right: Ana follows the move, and syncs. CONTROL=1: she saves before the copy is made.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (n INTEGER)" ana
triggered && cp -r host moved
save ana "INSERT INTO counts VALUES (10)"
triggered || cp -r host moved
must on office remote add new "$W/moved"; must on office remote home new
must "$T" clone "$W/moved" fresh; given "the new home" "$(ask fresh "SELECT n FROM counts")" 10
must on ana remote set origin "$W/moved"; run on ana sync
want "the sync's exit code" $code 0
