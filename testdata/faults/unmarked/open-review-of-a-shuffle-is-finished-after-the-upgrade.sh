#!/usr/bin/env bash
# The office opens the review of Ben's work under 0.4.0, and answers with the new release.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
export MERGED_BEFORE_UPGRADE=1
start_shuffles
ana_edits; sends ana
ben_shuffles; sends ben
quiet office review
upgrade
judge_review
