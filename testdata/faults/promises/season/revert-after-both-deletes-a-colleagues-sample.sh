# Y33: two samples had one label, and Ben got S3b, as in docs/guides/corrections.md. His revert can take out only both or neither.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE samples (label TEXT PRIMARY KEY, mayflies INTEGER)" ana ben
save ana "INSERT INTO samples VALUES ('S3', 20)"
edit ben "INSERT INTO samples VALUES ('$(pick S3 S3b)', 9)"; his=$(ask ben "SELECT commit_hash FROM trail_log LIMIT 1")
run on ben sync
if ((code == 3)); then
  exits 3 on office review; must on office sql "UPDATE trail_conflicts SET take = 'both', value = json_array('S3b')"; must on office sync -m "Two samples"
fi
must on ben sync
run on ben revert "$his"
if ((code == 3)); then run on ben resolve --theirs; fi
want "the samples" "$(ask ben "SELECT * FROM samples")" S3,20
