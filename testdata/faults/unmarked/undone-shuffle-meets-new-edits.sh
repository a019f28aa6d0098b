#!/usr/bin/env bash
# Ben upgrades, undoes his three commits, and commits all their work as one with the new release.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
ben_shuffles
upgrade
for _ in 1 2 3; do must on ben undo; done
ana_edits; sends ana; sends ben -m "all steps"
judge
