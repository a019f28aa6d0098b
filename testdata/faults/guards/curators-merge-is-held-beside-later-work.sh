#!/usr/bin/env bash
# The script below, with CASE=later. CONTROL=1 is as there.
CASE=later exec bash "$(dirname "$0")/curators-merge-is-held-after-a-sync-with-the-stick.sh" "$@"
