#!/usr/bin/env bash
# Usage: erasure-cells.sh FOLDER TABLETRAIL..., each program by its full path
# It prints what 100,000 private cells cost each program, in turns, three times.
cd "$1" && shift || exit
as() { HOME=$PWD/homes/$1 XDG_CONFIG_HOME=$PWD/homes/$1 TABLETRAIL_AUTHOR="$1 <$1@example.org>" "${@:2}"; }
t() { as "$1" "$TT" -C "$@" >>log 2>&1 || tail -1 log; }
cpu() { as "$2" /usr/bin/time -o times -f '%U %S' "$TT" "${@:3}" >>log 2>&1 || tail -1 log; awk -v what="$1" '{ printf "%s %.2f s, ", what, $1 + $2 }' times; }
bytes() { find "$1" -type f -printf '%s\n' | awk '{ n += $1 } END { print n }'; }
sent() { local before=$(bytes host); t carla sql "$2"; cpu "$1" carla -C carla sync -m "$1"; echo -n "$(($(bytes host) - before)) B, "; }
rows() { echo "WITH RECURSIVE n(i) AS (SELECT $1 UNION ALL SELECT i + 1 FROM n WHERE i < $2) INSERT INTO owners SELECT i, 'Farm ' || i, '07700 ' || (900000 + i) FROM n"; }
for type in 'PRIVATE(office)' TEXT; do for run in 1 2 3; do for TT; do
  mkdir run && cd run
  echo -n "$type $(basename "$TT"): "
  as carla "$TT" init carla >>log
  [ $type = TEXT ] || t carla readers add office carla@example.org --spare "$PWD/spare"
  t carla sql "CREATE TABLE owners (id INTEGER PRIMARY KEY, farm TEXT, phone $type)"
  t carla remote add origin "$PWD/host"
  cpu insert carla -C carla sql "$(rows 1 100000)"
  cpu "first sync" carla -C carla sync -m Owners
  cpu clone ana clone "$PWD/host" ana
  echo -n "host $(bytes host) B, clone $(bytes ana) B, "
  sent "600 new" "$(rows 200001 200600)"
  sent "600 plain edits" "UPDATE owners SET farm = 'Other' WHERE id % 166 = 0 AND id < 99700"
  cpu "catching up" ana -C ana sync
  [ $type = TEXT ] || cpu reveal carla -C carla sql "SELECT count(reveal(phone)) FROM owners"
  echo
  cd .. && rm -rf run
done; done; done
