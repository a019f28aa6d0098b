# B17. Ana's merge would take half an hour. Her sync seems to hang, so she stops it and runs it again, and the queue has her commit three times.
# Right: Carla waits about 45 s, as she does in the control, where Ana tries once.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE notes (id INTEGER PRIMARY KEY)" ana ben carla
save ben "$(series 1 20000) INSERT INTO t SELECT i, i FROM s"
edit ana "ALTER TABLE t ADD CONSTRAINT costly CHECK (length(replace(hex(zeroblob(5000000 + n % 2)), '0', '1')) > 0)"
for ((try = 0; try < $(pick 3 1); try++)); do
  rm -f ana.said; begin ana sync; within 60 grep -qs ^saved ana.said || broke "not saved"; stop $pid
done
edit carla "INSERT INTO notes VALUES (1)"
began=$SECONDS; run on carla sync --timeout 85s; echo "it took $((SECONDS - began)) s"
grep -q '^up to date' <<<"$said" || wrong "Carla is not up to date after 85 s"
