#!/usr/bin/env bash
# Ben's work lands under 0.4.0, and Ana fetches it. After the upgrade the office undoes it, while she edits.
. "$(dirname "$0")/lib.sh"
begin
ben_shuffles; sends ben; sends ana
upgrade
office_restores; sends office
ana_edits; sends ana
judge
