#!/usr/bin/env bash
# As first-work-on-recovered-copy-lands-as-judged, with CASE=revoke.
CASE=revoke exec bash "$(dirname "$0")/first-work-on-recovered-copy-lands-as-judged.sh" "$@"
