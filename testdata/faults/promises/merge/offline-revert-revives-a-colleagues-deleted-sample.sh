#!/usr/bin/env bash
# A52. Ann's deletion of a site lands. Cy hasn't heard, and deletes a wrong sample there, which lands. Ann reverts hers, and syncs.
# Right: the sample stays deleted, or somebody is asked. Control: Ann's revert lands before Cy's sync.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; INSERT INTO samples VALUES ('S2', 'A', 30)" ann cy
save ann "DELETE FROM sites WHERE code = 'A'"
must on ann revert HEAD
triggered || hears ann
save cy "DELETE FROM samples WHERE label = 'S2'"
asks ann sync
hears office
want "the samples" "$(ask office "SELECT group_concat(label, ' ') FROM samples")" S1
