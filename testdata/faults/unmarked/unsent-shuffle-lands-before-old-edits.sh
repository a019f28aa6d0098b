#!/usr/bin/env bash
# Both upgrade with their commits unsent, and Ben syncs first.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
ben_shuffles; ana_edits
upgrade
sends ben; sends ana
judge
