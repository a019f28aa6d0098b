#!/usr/bin/env bash
# Ben upgrades between two steps of his work, and syncs before Ana does.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
ben_shuffles upgrading; sends ben
ana_edits; sends ana
judge
