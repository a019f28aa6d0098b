#!/usr/bin/env bash
# Each day's sheet is today.csv, with the same sites, other counts and that day's times. Those have an offset, so the first import
# makes their column TEXT. Expected: the second day goes in. With CONTROL=1 the column is called date.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
for day in 1 2; do
  { echo "$(pick taken date),site,n"; i=0; for site in weir ford mill; do echo "2026-05-0${day}T1$((i++)):00:00+02:00,$site,$day$i"; done; } >today.csv
  works on office import counts today.csv
  must on office commit -m "day $day"
done
want rows "$(ask office "SELECT count(*) FROM counts")" 6
