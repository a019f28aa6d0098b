#!/usr/bin/env bash
# R34. Ben's deletion of the weir clashes, and waits with its cascade. The curator keeps the weir, and restores its samples as
# docs/review.md says. Right: both stay. Control: she turns the deletion down with --reject.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites (id) ON DELETE CASCADE);
  INSERT INTO samples VALUES ('S1', 1), ('S2', 1), ('S3', 2)" ana ben
save ana "UPDATE sites SET name = 'old weir' WHERE id = 1"
clash ben "DELETE FROM sites WHERE id = 1"; step office sync
if triggered; then
  before=$(tip office); exits 3 on office review; finish office ours; must on office commit -m Review
  does office restore --from $before samples; must on office sync -m "The weir stays"
else
  must on office review --reject $(branches office) -m "The weir stays"; step office sync
fi
want "the samples" "$(ask office "SELECT * FROM samples ORDER BY 1")" "S1,1 S2,1 S3,2"
