#!/usr/bin/env bash
# Ben's work has landed before the upgrade. Ana has not fetched it when she makes her edits with the new release.
. "$(dirname "$0")/lib.sh"
begin
ben_shuffles; sends ben
upgrade
ana_edits; sends ana
judge
