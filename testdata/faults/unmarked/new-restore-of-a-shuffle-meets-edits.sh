#!/usr/bin/env bash
# Ben's work lands under 0.4.0, and Ana fetches it. After the upgrade the office undoes it, while she edits.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
ben_shuffles; sends ben; sends ana
upgrade
office_restores; sends office
ana_edits; sends ana
judge
