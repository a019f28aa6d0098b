#!/usr/bin/env bash
# An overloaded host stores Ana's manifest, answers 503 SlowDown, and gives that answer to everything until her time runs out.
# Expected: exit 6, or any exit that fits what landed. CONTROL=1 has it answer the swap with 503 ServiceUnavailable.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key test test
start_on_bucket "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)" ana
on ana sql "INSERT INTO counts VALUES (1, 10)" && quiet ana commit -m work || exit 2
cat >host.hook <<'END'
if memory:
    answer = 503, "SlowDown"
elif method == "PUT" and key.endswith("manifest"):
    memory["swapped"] = apply()
    answer = 503, "ServiceUnavailable" if os.environ.get("CONTROL") else "SlowDown"
END
on ana sync --timeout 3s; code=$?
rm host.hook; quiet office sync
rows=$(ask office "SELECT count(*) FROM counts"); echo "the sync exits $code, and the survey has $rows of its rows"
case $code/$rows in [145]/1 | 0/0) exit 1 ;; esac
