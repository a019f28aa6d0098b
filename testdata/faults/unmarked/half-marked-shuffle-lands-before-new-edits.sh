#!/usr/bin/env bash
# Ben upgrades between two steps of his work, and syncs before Ana does.
. "$(dirname "$0")/lib.sh"
begin
ben_shuffles upgrading; sends ben
ana_edits; sends ana
judge
