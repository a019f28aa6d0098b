#!/usr/bin/env bash
# P62, P65. The case `stick` of the script below. With CONTROL=1 there is no side branch.
CASE=stick exec bash "$(dirname "$0")/rejected-rescued-work-lands-by-a-push.sh" "$@"
