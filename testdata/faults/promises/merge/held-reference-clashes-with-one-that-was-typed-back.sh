#!/usr/bin/env bash
# A106. Bob's edit of a sample's count and site waits, for the count. Ann corrects a code, moves the sample to the other site, and
# moves it back. Right: the site clashes too, since she has typed it. Only a cascade is no write.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; INSERT INTO sites (code) VALUES ('C')" ann bob
save ann "UPDATE samples SET mayflies = 13"
clash bob "UPDATE samples SET mayflies = 14, site = 'B'"
save ann "UPDATE sites SET code = 'A2' WHERE code = 'A'; $(pick "UPDATE samples SET site = 'C'" "")"
save ann "UPDATE sites SET code = 'A' WHERE code = 'A2'; $(pick "UPDATE samples SET site = 'A'" "")"
answers ours
want "the sample" "$(ask office "SELECT site || ' ' || mayflies FROM samples")" "$(pick A B) 13"
