#!/usr/bin/env bash
# The host is paused, so it takes connections and never answers. docs/hosts.md says that a command gives up after a minute without progress.
# Expected: a fetch exits 5 within 66 s. This case takes that long. CONTROL=1: the host is killed.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
AWS_ACCESS_KEY_ID= AWS_SECRET_ACCESS_KEY= serve bucket; loopback "$url"
must "$T" init office; must on office remote add origin $S3 --endpoint "$url"; save office "CREATE TABLE t (id INTEGER PRIMARY KEY)"
if triggered; then kill -STOP $server; else stop $server; fi
timeout 66 "$T" -C office fetch; want "the exit code after 66 s" $? 5
