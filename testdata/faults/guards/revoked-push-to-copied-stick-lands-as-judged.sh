#!/usr/bin/env bash
# As push-to-copied-stick-lands-as-judged, but Mal has been revoked. CONTROL=1: she syncs, and doesn't push.
CASE=revoke exec bash "$(dirname "$0")/push-to-copied-stick-lands-as-judged.sh" "$@"
