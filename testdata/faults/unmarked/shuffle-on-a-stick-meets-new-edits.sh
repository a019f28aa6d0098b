#!/usr/bin/env bash
# Ben syncs to a stick, where 0.4.0 merges his work with Caz's. She upgrades and takes it home, after Ana's edits have landed.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
for name in ben caz; do must on $name remote add stick "$W/stick"; done
must on caz sql "CREATE TABLE diary (line TEXT)"; must on caz sync stick -m diary
ben_shuffles; must on ben sync stick; must on caz sync stick
upgrade
ana_edits; sends ana; sends caz
judge
