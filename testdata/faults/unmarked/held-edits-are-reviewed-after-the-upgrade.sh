#!/usr/bin/env bash
# 0.4.0 splits Ana's sync, which clashes with Ben's work. The new release reviews what waits.
. "$(dirname "$0")/lib.sh"
export MERGED_BEFORE_UPGRADE=1
begin
ben_shuffles; sends ben
ana_edits; sends ana
upgrade
judge
