#!/usr/bin/env bash
# Cy joins with an invitation, from the wrong stick. That holds another survey, which still runs 0.2.0 and so names no home.
# Expected: she is refused. CONTROL=1: the other survey runs this release.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"; rules
must on office invite "$W/cy.invitation" --name "cy <cy@example.org>" --no-key
NEW=$T; triggered && T=${OLD2:?give a build of e862b83}
must "$T" init other; must on other remote add origin "$W/stick"; save other "CREATE TABLE birds (id INTEGER PRIMARY KEY)"
T=$NEW
XDG_CONFIG_HOME=$W/settings/cy "$T" join cy.invitation cy --from "$W/stick" && wrong "she has joined another survey"
exit 0
