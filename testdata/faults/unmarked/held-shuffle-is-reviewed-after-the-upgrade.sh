#!/usr/bin/env bash
# 0.4.0 splits Ben's sync, which clashes with Ana's edits. The new release reviews what waits.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
export MERGED_BEFORE_UPGRADE=1
start_shuffles
ana_edits; sends ana
ben_shuffles; sends ben
upgrade
judge
