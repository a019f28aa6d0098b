#!/usr/bin/env bash
# P76. This is the case with a stick of the script below.
# timed
CASE=stick exec bash "$(dirname "$0")/restored-old-home-of-a-plain-move-lets-revoked-work-in.sh" "$@"
