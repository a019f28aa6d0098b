#!/usr/bin/env bash
# A lander is up to date, and goes on merging for others. Then its landing fails, since the host refuses it.
# Expected: the report's head is the laptop's origin/main, and its tables are not behind that.
# timed
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY)" l1 l2 l3 l4 l5 l6
echo 0.1 >link.delay
# lander: finds a laptop that says that it is at work only for the others.
lander() { for who in l1 l2 l3 l4 l5 l6; do grep -qs 'only for the others' $who.told && ! [ -s $who.json ] && return; done; false; }
swaps() { grep -c '^PUT .*/manifest' link.log; }
# has_stayed: a lander has made some more swaps since it said so.
has_stayed() {
  lander || return; local first=$who sync=$(cat $who.count) until=$(($(swaps) + 6))
  while (($(swaps) < until)); do sleep 0.05; done
  lander && [ "$who $(cat $who.count)" = "$first $sync" ]
}
for n in 1 2 3 4 5 6; do
  (for ((i = 1; i < 1000; i++)); do
    [ -e stop ] && break
    quiet l$n sql "INSERT INTO t VALUES ($n$i)"; echo $i >l$n.count; on l$n sync -m work --json >l$n.json 2>l$n.told
  done) & loops+=($!)
done
within 60 has_stayed; stayed=$?; touch stop
rule link deny .
wait "${loops[@]}"; ((stayed == 0)) || broke "nobody stayed to land"
reported=$(jq -r .head $who.json) || broke "no report: $(cat $who.told)"
want "the reported head" "$reported" "$(ask $who "SELECT commit_hash FROM trail_branches WHERE name = 'origin/main'")"
want "commits behind" "$(on $who status --json | jq .behind)" 0
