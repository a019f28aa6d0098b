#!/usr/bin/env bash
# Usage: erasure-times.sh TABLETRAIL LAB SCALE OWNERS FOLDER
# It prints the seconds, CPU seconds and megabytes of memory of each step of three erasures, and of one in the largest table.
set -e
TT=$(realpath "$1") LAB=$(realpath "$2") SCALE=$3 OWNERS=$4
mkdir "$5" && cd "$5"
as() { HOME=$PWD/homes/$1 XDG_CONFIG_HOME=$PWD/homes/$1 TABLETRAIL_AUTHOR="$1 <$1@example.org>" "${@:2}"; }
t() { as "$1" "$TT" -C "$@" >>log 2>&1; }
timed() { as "$2" /usr/bin/time -a -o times -f "$1: %e s, %U + %S s of CPU, %M KB" "$TT" -C "${@:2}" >>log 2>&1; tail -1 times; }

"$LAB" fleet generate --scale "$SCALE" --laptops 1 rows >>log
as carla "$TT" init carla >>log
t carla sql "$(cat rows/schema.sql)"
for table in $(sed -n 's/^CREATE TABLE \([a-z_]*\).*/\1/p' rows/schema.sql); do t carla import "$table" "$PWD/rows/$table.csv"; rm "rows/$table.csv"; done
t carla rule curators carla@example.org
t carla commit -m Survey
t carla readers add office carla@example.org --spare "$PWD/spare"
t carla sql "CREATE TABLE owners (id INTEGER PRIMARY KEY, farm TEXT, phone PRIVATE(office), photo FILE);
  WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < $OWNERS) INSERT INTO owners SELECT i, 'Farm ' || i, '07700 ' || (900000 + i), NULL FROM n"
for i in 1 2 3; do head -c 700000 /dev/urandom >face.jpg; t carla sql "UPDATE owners SET photo = attach('$PWD/face.jpg') WHERE id = $i"; done
t carla remote add origin "$PWD/host"
t carla sync -m Owners
as ana "$TT" clone "$PWD/host" ana >>log 2>&1
du -sm host carla ana
timed "gc --remote with no request" carla gc --remote

erase() {
  timed "the preview" carla erase "$@" --dry-run
  timed "erase" carla erase "$@" -m Request --yes
  timed "another laptop's sync" ana sync
  timed "its next sync" ana sync
  timed "gc --remote" carla gc --remote
  timed "the next gc --remote" carla gc --remote
  timed "erase --status" carla erase --status
}
for i in 1 2 3; do erase owners --key $i; done
echo "In the largest table:"
t carla sql "ALTER TABLE species_counts ADD COLUMN finder PRIVATE(office)"
key=$(as carla "$TT" -C carla sql --format csv "SELECT sample_id, species_id FROM species_counts LIMIT 1" | tail -1)
t carla sql "UPDATE species_counts SET finder = 'Ben' WHERE sample_id = '${key%,*}' AND species_id = '${key#*,}'"
t carla sync -m Finder
t ana sync
erase species_counts --key "${key%,*}" --key "${key#*,}"
timed "verify" ana verify
timed "verify --remote" ana verify --remote
as carla "$TT" -C carla sql "SELECT count(phone), count(reveal(phone)) FROM owners"
du -sm host carla ana
