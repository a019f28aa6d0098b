#!/usr/bin/env bash
# A form stamps its rows as 5/31/2026, and people type the day of the visit as 03.04.2026. That is in April, or the import asks.
# CONTROL=1 stamps them with the day first.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (site TEXT PRIMARY KEY, sent TIMESTAMP, day DATE)"
printf 'site,sent,day\nford,%s 10:30:00,03.04.2026\n' "$(pick 5/31/2026 31.05.2026)" >answers.csv
imports 'dates' office visits answers.csv
want "the day" "$(ask office "SELECT day FROM visits")" 2026-04-03
