#!/usr/bin/env bash
# A171. Ann deletes an otter, while Bob corrects it to a beaver. Later Cy sees an otter, and that lands. The curator keeps the beaver.
# Right: Cy's otter stays. Control: Cy sees it at the ford.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE seen (site TEXT REFERENCES sites, what TEXT); INSERT INTO seen VALUES ('A', 'otter')" ann bob cy
save ann "DELETE FROM seen"; hears cy
save cy "INSERT INTO seen VALUES ('$(pick A B)', 'otter')"
clash bob "UPDATE seen SET what = 'beaver'"
answers theirs
want "the otters" "$(ask office "SELECT count(*) FROM seen WHERE what = 'otter'")" 1
