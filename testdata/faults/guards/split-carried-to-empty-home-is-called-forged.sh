#!/usr/bin/env bash
# The script below, with a forced move to an empty host. CONTROL=1 is as there.
CASE=empty exec bash "$(dirname "$0")/split-from-old-home-is-called-forged.sh" "$@"
