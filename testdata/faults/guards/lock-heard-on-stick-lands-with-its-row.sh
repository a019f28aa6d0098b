#!/usr/bin/env bash
# The script below, with a lock in place of the revocation. CONTROL=1 is as there.
CASE=lock exec bash "$(dirname "$0")/held-work-on-stick-lands-after-restore.sh" "$@"
