#!/usr/bin/env bash
# Ben upgrades between two steps of his work. Ana's edits have landed under 0.4.0.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
ana_edits; sends ana
ben_shuffles upgrading; sends ben
judge
