#!/usr/bin/env bash
# Ben upgrades with his commits unsent. Ana's edits have landed by then.
. "$(dirname "$0")/lib.sh"
begin
ben_shuffles
upgrade
ana_edits; sends ana; sends ben
judge
