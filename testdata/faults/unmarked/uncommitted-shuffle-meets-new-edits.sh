#!/usr/bin/env bash
# Ben upgrades before he has committed his last step, and Ana's edits land first.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
ben_shuffles uncommitted
upgrade
ana_edits; sends ana; sends ben -m "step 3"
judge
