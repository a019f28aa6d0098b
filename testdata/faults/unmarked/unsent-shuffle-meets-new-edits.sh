#!/usr/bin/env bash
# Ben upgrades with his commits unsent. Ana's edits have landed by then.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
ben_shuffles
upgrade
ana_edits; sends ana; sends ben
judge
