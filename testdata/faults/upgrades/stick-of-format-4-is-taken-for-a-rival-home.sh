#!/usr/bin/env bash
# A crew has used a stick under 0.4.0 ($OLD4), and upgrades in the field.
# Expected: they go on syncing with it unasked, and their work gets home once the curator has upgraded that.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
P=${OLD4:?give a build of 7b87ae2c}
curated_survey "CREATE TABLE visits (who TEXT, n INTEGER, PRIMARY KEY (who, n))"
cloned ben caz
visit() { must on "$1" sql "INSERT INTO visits VALUES ('$1', $2)"; on "$1" sync stick -m visit || exit 1; }
for name in ben caz; do must on $name remote add stick "$W/stick"; visit $name 1; done
P=
visit ben 2; visit caz 2
for name in office caz office; do on $name sync || exit 1; done
want "the visits" "$(ask office "SELECT who || n FROM visits")" "ben1 ben2 caz1 caz2"
