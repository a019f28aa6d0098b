#!/usr/bin/env bash
# Ana types up a paper sheet, and gives her commit the day of the visit with TABLETRAIL_DATE, which "sets the time of new
# commits" (docs/commands.md). For a date, "what counts is when work landed, by the host's clock" (docs/history.md).
# Right: a moment before her sync has none of her rows. CONTROL=1: she sets the variable for `commit` alone.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key survey a-long-enough-secret
serve_with
bucket_survey "CREATE TABLE samples (label TEXT PRIMARY KEY); INSERT INTO samples VALUES ('S1')" ana
sleep 2; before=$(date -u +%FT%TZ); sleep 3
quiet ana sql "INSERT INTO samples VALUES ('S2')" || exit 2
visit=2020-05-04T09:30:00Z
if [ -n "${CONTROL:-}" ]; then
  TABLETRAIL_DATE=$visit quiet ana commit -m "The sheet of 4 May" && quiet ana sync || exit 2
else
  TABLETRAIL_DATE=$visit quiet ana sync -m "The sheet of 4 May" || exit 2
fi
quiet office sync || exit 2
want "the samples at $before" "$(on office sql --format csv --at "$before" "SELECT label FROM samples" | tail -n +2 | paste -sd' ')" S1
