#!/usr/bin/env bash
# Both upgrade with their commits unsent, and Ben syncs first.
. "$(dirname "$0")/lib.sh"
begin
ben_shuffles; ana_edits
upgrade
sends ben; sends ana
judge
