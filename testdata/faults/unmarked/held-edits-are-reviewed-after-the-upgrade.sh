#!/usr/bin/env bash
# 0.4.0 splits Ana's sync, which clashes with Ben's work. The new release reviews what waits.
. "$(dirname "$0")/lib.sh"
begin
ben_shuffles; sends ben
ana_edits; sends ana
upgrade
judge
