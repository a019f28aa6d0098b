#!/usr/bin/env bash
# Ben's work lands under 0.4.0, and Caz fetches it. Ana's edits clash with it after the upgrade, and the office takes her side, which
# takes his work back there. Caz has not heard of that, and makes the same edits.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
export TWICE=1
start_shuffles
ben_shuffles; sends ben; sends caz
upgrade
ana_edits; sends ana
quiet office review
for _ in 1 2 3; do quiet office resolve --theirs; done
must on office sync -m "Ana is right"
keep office wanted
ana_edits caz; sends caz
judge
