#!/usr/bin/env bash
# Ben's laptop has seen the home in format 5, under 0.5.0 ($OLD5). He upgrades before the curator does.
# Expected: his sync is refused, and Caz goes on with 0.5.0. Once the curator has synced, Caz is told to upgrade. Nobody loses a row.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
old=${OLD5:?give a build of edda767b}
P=$old
curated_survey "CREATE TABLE visits (who TEXT, n INTEGER, PRIMARY KEY (who, n))"
cloned ben caz
send ben "INSERT INTO visits VALUES ('ben', 1)"
P=
must on ben sql "INSERT INTO visits VALUES ('ben', 2)"
want "refusals of Ben" "$(on ben sync -m early 2>&1 | grep -c 'only a curator can upgrade the survey to format 7')" 1
P=$old send caz "INSERT INTO visits VALUES ('caz', 1)"
must on office sync
P=$old must on caz sql "INSERT INTO visits VALUES ('caz', 2)"
want "refusals of Caz" "$(P=$old on caz sync -m late 2>&1 | grep -c 'upgrade tabletrail')" 1
for name in ben caz office; do on $name sync || exit 1; done
want "the visits" "$(ask office "SELECT who || n FROM visits")" "ben1 ben2 caz1 caz2"
