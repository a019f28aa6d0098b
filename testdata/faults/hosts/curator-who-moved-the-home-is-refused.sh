#!/usr/bin/env bash
# The curator moves the home as docs/hosts.md says, where only each other laptop must run 'remote set'. Her own plain sync,
# which 'invite' then advises, is refused, and tells her to ask a curator. In the control she names the remote.
. "$(dirname "$0")/../lib.sh"
own_settings
mkdir host; must "$T" init office; must on office remote add origin "$W/host"; save office "CREATE TABLE t (id TEXT PRIMARY KEY)"; rules
for name in ana bo dev; do joins $name; save $name "INSERT INTO t VALUES ('$name')"; done
must on office sync; must on office remote add new "$W/second"; must on office sync new; must on office remote home new
edit office "INSERT INTO t VALUES ('o')"
if triggered; then does office sync; else does office sync new; fi
