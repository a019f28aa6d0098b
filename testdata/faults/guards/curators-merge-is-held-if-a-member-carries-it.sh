#!/usr/bin/env bash
# The script below, with CASE=carried. CONTROL=1 is as there.
CASE=carried exec bash "$(dirname "$0")/curators-merge-is-held-after-a-sync-with-the-stick.sh" "$@"
