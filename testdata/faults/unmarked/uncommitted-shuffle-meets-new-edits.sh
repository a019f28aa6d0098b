#!/usr/bin/env bash
# Ben upgrades before he has committed his last step, and Ana's edits land first.
. "$(dirname "$0")/lib.sh"
begin
ben_shuffles uncommitted
upgrade
ana_edits; sends ana; sends ben -m "step 3"
judge
