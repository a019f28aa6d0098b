#!/usr/bin/env bash
# P89, P59. This is the case with a stick of the script below.
# timed
CASE=stick exec bash "$(dirname "$0")/restore-after-a-plain-move-holds-landed-rows.sh" "$@"
