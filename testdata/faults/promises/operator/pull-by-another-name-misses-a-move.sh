#!/usr/bin/env bash
# X40. The office moves the home, and so pulls from a remote that is not called origin. Ana then moves the home again.
# Right: the office's next pull fails. CONTROL=1: the office has given origin the second address.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (n INTEGER)" ana
move_home
if ! triggered; then rm -rf office; must "$T" clone "$W/moved" office; fi
must on ana remote set origin "$W/moved"; must on ana sync
must on ana remote add third "$W/third"; must on ana sync third; must on ana remote home third
run on office pull
want "the pull's exit code" $code 1
