#!/usr/bin/env bash
# F207. A table has a stray row of headings, as 0.5.0 took from joined files. The next joined file also swaps its columns halfway.
# It is refused, or its values are in the right columns. CONTROL=1 has no stray row.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE sightings (site TEXT, species TEXT); INSERT INTO sightings VALUES ('mill', 'dipper')$(pick ", ('species', 'site')" '')"
control_may_ask=1
printf '%s\n' site,species ford,heron species,site otter,weir >joined.csv
imports header office sightings joined.csv
want "the weir's species" "$(ask office "SELECT species FROM sightings WHERE site = 'weir'")" otter
