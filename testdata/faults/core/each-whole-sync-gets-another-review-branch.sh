#!/usr/bin/env bash
# Ben closes the lid on "saved", and his note is then held. Before he hears of that, he merges a branch of his own and settles
# a clash in the same row, so that all of his next sync waits. He syncs on three more days.
# "A laptop whose whole sync waits adds to that branch each time it syncs" (docs/review.md).
# Right: each of his rows is listed once, and once his last sync's branch is rejected nothing waits.
# CONTROL=1: his first note is not sent by itself.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key survey a-long-enough-secret
serve_with
bucket_survey "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'dry'), (2, '');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, note TEXT)" ben
work office "UPDATE sites SET note = 'office' WHERE id = 1; INSERT INTO samples $(random_rows 1 2000)" || exit 2
quiet ben branch trip && quiet ben sql "UPDATE sites SET note = 'wet' WHERE id = 1" && quiet ben commit -m Monday || exit 2
if [ -z "${CONTROL:-}" ]; then reserve --rtt 300ms; lid ben || exit 2; reserve; quiet office sync; fi
[ "$(ask ben "SELECT note FROM sites WHERE id = 1")" = wet ] || exit 2
quiet ben switch trip && quiet ben sql "UPDATE sites SET note = 'flooded' WHERE id = 1" && quiet ben commit -m Trip && quiet ben switch main || exit 2
quiet ben merge trip; quiet ben resolve --theirs && quiet ben commit -m "It was flooded" || exit 2
for day in Tuesday Wednesday Thursday; do
  quiet ben sql "UPDATE sites SET note = '$day' WHERE id = 2" || exit 2
  branch=$(on ben sync -m $day --json 2>/dev/null | field_of_input review_branch); echo "$day waits on $branch"
done
quiet office sync || exit 2
listed=$(ask office "SELECT count(*) FROM trail_held")
quiet office review --reject "$branch" -m No || exit 2
on office review --list
want "held rows, and branches after the rejection" "$listed $(waiting | wc -l)" "2 0"
