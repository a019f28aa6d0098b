#!/usr/bin/env bash
# The crew is in the field with its stick when the office moves the home. Cy then gets an invitation, and joins from that stick.
# Expected: she can join, since it is the same survey. CONTROL=1: the home is not moved.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana; rules
must on ana sync; must on ana remote add stick "$W/stick"; must on ana sync stick
if triggered; then must on office remote add second "$W/second"; must on office sync second; must on office remote home second; fi
must on office invite "$W/cy.invitation" --name "cy <cy@example.org>" --no-key
XDG_CONFIG_HOME=$W/settings/cy "$T" join cy.invitation cy --from "$W/stick" || wrong "her own survey's stick is refused"
