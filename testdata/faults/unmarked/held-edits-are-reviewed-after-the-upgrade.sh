#!/usr/bin/env bash
# 0.4.0 splits Ana's sync, which clashes with Ben's work. The new release reviews what waits.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
export MERGED_BEFORE_UPGRADE=1
start_shuffles
ben_shuffles; sends ben
ana_edits; sends ana
upgrade
judge
