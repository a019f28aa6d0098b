#!/usr/bin/env bash
# As first-work-on-recovered-copy-lands-as-judged, with CASE=push.
CASE=push exec bash "$(dirname "$0")/first-work-on-recovered-copy-lands-as-judged.sh" "$@"
