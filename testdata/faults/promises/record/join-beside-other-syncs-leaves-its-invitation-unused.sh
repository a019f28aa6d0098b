# B51. Ana joins while a colleague keeps saving, so main has moved at each of her tries. The join exits 0 and says that she can delete the
# invitation, but that is still unused. Whoever finds it becomes Ana, and her own work then waits.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules; export AWS_ENDPOINT_URL=$via
must on office invite "$W/ana.invitation" --name "ana <ana@example.org>" --no-key; apart office
stopped() { [ -e link.caught ] || ended $join; }
if triggered; then rule link hold PUT; fi
XDG_CONFIG_HOME=$W/settings/ana "$T" join ana.invitation ana >ana.said 2>&1 & join=$!
for _ in $(seq 100); do
  within 120 stopped || broke "the join hangs"; ended $join && break
  save office "INSERT INTO t (v) VALUES ('office')"
  rule link hold 'GET .*/manifest'; within 120 stopped || broke "the join hangs"; rule link hold PUT
done
lift link; wait $join; code=$?; cat ana.said
((code == 0)) && ! grep -qi 'unused\|not.* used\|sync' ana.said || right "the join tells her"
XDG_CONFIG_HOME=$W/settings/finder run "$T" join ana.invitation finder; ((code == 0)) || right "the invitation is used up"
finder() { XDG_CONFIG_HOME=$W/settings/finder "$T" -C finder "$@"; }
must finder sql "INSERT INTO t (v) VALUES ('finder')"; run finder sync -m work; ((code == 0)) || right "the finder's work waits"
edit ana "INSERT INTO t (v) VALUES ('ana')"; run on ana sync
wrong "the invitation has admitted a second laptop, whose work has landed as Ana's"
