#!/usr/bin/env bash
# As readded-remote-passes-rules-of-restored-home, but Mal adds the home under a second name.
CASE=second exec bash "$(dirname "$0")/readded-remote-passes-rules-of-restored-home.sh" "$@"
