# T61. Under 0.5.0 a curator keeps a deleted site, which comes back without Cy's landed work (A1). Today's rules would keep that.
# Right: verify --merges lists her merge. In the control she reviews after the upgrade, and nothing is lost.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE sites (code TEXT PRIMARY KEY, herons COUNTER);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE); INSERT INTO sites VALUES ('A', 10)" ann bob cy
rules
save cy "UPDATE sites SET herons = herons + 5; INSERT INTO samples VALUES ('cy', 'A')"
must on ann sync; save ann "DELETE FROM sites"
clash bob "INSERT INTO samples VALUES ('bob', 'A')"
triggered || new
must on office sync; exits 3 on office review; must on office resolve --theirs; must on office sync -m "A stays"
new
must on office sync
[ "$(ask office "SELECT herons FROM sites UNION ALL SELECT label FROM samples")" != "15 bob cy" ] || right "nothing was lost"
run on office verify --merges
grep -q 'earlier rules' <<<"$said" || wrong "Cy's work is lost, and no merge is listed"
