#!/usr/bin/env bash
# A58. Ann adds S2's 30 mayflies to S1's 12, and deletes S2. Later she deletes the site, and the lock on sites holds that.
# The curator answers ours. Right: S1 has 42, and S2 stays deleted. Control: Ann deletes the other site.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; INSERT INTO samples VALUES ('S2', 'A', 30)" ann
rules locked sites; hears ann
edit ann "UPDATE samples SET mayflies = 42 WHERE label = 'S1'; DELETE FROM samples WHERE label = 'S2'"
clash ann "DELETE FROM sites WHERE code = '$(pick A B)'"
hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
must on office resolve --ours
must on office sync -m "The site stays"
want "the samples" "$(ask office "SELECT group_concat(label || '=' || mayflies, ' ') FROM samples")" S1=42
