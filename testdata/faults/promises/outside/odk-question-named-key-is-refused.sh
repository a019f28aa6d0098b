#!/usr/bin/env bash
# The guide says that a question named like one of ODK's own columns goes into NAME_answer. One named key doesn't. The control's is status.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
lines h.csv "SubmissionDate,$(pick key status),KEY,Status,Edits" 2026-05-01T10:00:00.000Z,Oak,uuid:a,,0; zipped h.zip h.csv
run on office import --source h "$W/h.zip"; want "the exit code" $code 0
want "the row" "$(ask office "SELECT $(pick key status)_answer, KEY FROM h")" Oak,uuid:a
