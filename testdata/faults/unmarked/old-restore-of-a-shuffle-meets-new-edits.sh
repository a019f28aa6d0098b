#!/usr/bin/env bash
# Ben's work lands, and Ana fetches it. The office undoes it, and upgrades with that commit unsent. Her edits land first.
. "$(dirname "$0")/lib.sh"
begin
ben_shuffles; sends ben; sends ana
office_restores
upgrade
ana_edits; sends ana
judge
