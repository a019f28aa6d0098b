#!/usr/bin/env bash
# Ben's work lands, and Ana fetches it. The office undoes it, and upgrades with that commit unsent. Her edits land first.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
ben_shuffles; sends ben; sends ana
office_restores
upgrade
ana_edits; sends ana
judge
