#!/usr/bin/env bash
# As pushed-branch-is-called-saved-before-carrier-records-it, but the carrier refuses the swap.
CASE=denied exec bash "$(dirname "$0")/pushed-branch-is-called-saved-before-carrier-records-it.sh" "$@"
