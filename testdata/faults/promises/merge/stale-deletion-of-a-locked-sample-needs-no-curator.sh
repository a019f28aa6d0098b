#!/usr/bin/env bash
# A101. Samples are locked. The office deletes a site. Cy, who hasn't heard, deletes its sample. Bob's edit of the site is taken.
# Right: the sample is back, or a conflict row asks about it. Control: Cy deletes nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" bob cy
rules locked samples; hears bob cy
save office "DELETE FROM sites WHERE code = 'A'"
if triggered; then edit cy "DELETE FROM samples WHERE label = 'S1'"; asks cy sync; fi
clash bob "UPDATE sites SET depth = 3 WHERE code = 'A'"
hears office; exits 3 on office review
run on office resolve --theirs --table sites
[ "$(ask office "SELECT count(*) FROM trail_conflicts WHERE table_name = 'samples'")" = 0 ] || right "it asks"
must on office sync -m review
want "the samples" "$(ask office "SELECT count(*) FROM samples")" 1
