#!/usr/bin/env bash
# The office opens the review of Ben's work under 0.4.0, and answers with the new release.
. "$(dirname "$0")/lib.sh"
export MERGED_BEFORE_UPGRADE=1
begin
ana_edits; sends ana
ben_shuffles; sends ben
quiet office review
upgrade
finish
