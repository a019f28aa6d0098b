#!/usr/bin/env bash
# Ben's work has landed before the upgrade. Ana has not fetched it when she makes her edits with the new release.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
before_marks
start_shuffles
ben_shuffles; sends ben
upgrade
ana_edits; sends ana
judge
