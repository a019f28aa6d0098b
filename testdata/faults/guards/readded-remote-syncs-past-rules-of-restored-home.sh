#!/usr/bin/env bash
# As readded-remote-passes-rules-of-restored-home, but Mal syncs.
CASE=sync exec bash "$(dirname "$0")/readded-remote-passes-rules-of-restored-home.sh" "$@"
