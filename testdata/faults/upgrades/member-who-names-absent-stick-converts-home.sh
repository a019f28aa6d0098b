#!/usr/bin/env bash
# The script below, with the stick unplugged after Ben has named it. CONTROL=1 is as there.
CASE=absent exec bash "$(dirname "$0")/member-who-names-stick-converts-and-demotes-home.sh" "$@"
