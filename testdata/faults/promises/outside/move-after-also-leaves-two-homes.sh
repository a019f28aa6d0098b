#!/usr/bin/env bash
# X42. The home's files are copied to a new server. Ana names that with --also and saves there, before the office moves the home.
# Right: the move closes the old home, or fails until it is forced, and no count is lost. CONTROL=1: Ana saves at the old home.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$COUNTS" ana ben
cp -a host new
if triggered; then must on ana remote set origin "$W/new"; must also ana; fi
save ana "INSERT INTO counts VALUES (2, 20)"; save ben "INSERT INTO counts VALUES (3, 30)"
must on office remote add new "$W/new"; run on office remote home new
if ((code != 0)); then triggered || wrong "an ordinary move is refused"; must on office remote home new --force; fi
must on office sync new; must "$T" clone "$W/new" fresh
[ "$(ask fresh "SELECT n FROM counts ORDER BY id")" = "20 30" ] || wrong "the new home lacks a count"
not_home ben
