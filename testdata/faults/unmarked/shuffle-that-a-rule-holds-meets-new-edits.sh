#!/usr/bin/env bash
# A rule holds Ben's work under 0.4.0. Ana, who is a curator, upgrades and edits. His work is then accepted.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
must on office rule curators office@example.org,ana@example.org; must on office rule most-rows 1; must on office sync -m rules
ben_shuffles; sends ben
upgrade
ana_edits; sends ana
judge
