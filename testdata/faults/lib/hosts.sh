# What happens to a host, and what it then holds.

ANOTHER='(other|different) (database|survey)|shares no commit|not (of )?this (database|survey)'
LOST='lost|restored|recover'

# backup: copies the host to the folder backup. put_back FOLDER: the host is lost, and that copy takes its place.
backup() { cp -a host backup || broke "no backup"; }
put_back() { rm -rf host; cp -a "$1" host || broke "can't put $1 back"; }
restore_host() { cp -a backup restored; rm -rf host; mv restored host; } # in this order, no file gets its old number
# move_home: the office moves the survey to the folder moved, as docs/hosts.md says.
move_home() { mkdir moved; must on office remote add new "$W/moved"; must on office sync new; must on office remote home new; }
# offline COMMAND...: runs it while the host is out of reach.
offline() { mv host away; "$@"; mv away host; }
# mend NAME [REMOTE]: syncs, and if told to, first recovers the host.
mend() { if refuses "$LOST" "$1" sync "${@:2}"; then does "$1" remote recover "${@:2}"; does "$1" sync "${@:2}"; fi; }
# still_held VALUE NAME COMMAND [REMOTE]: after that push or sync, trail_held at home lists the value. The command may refuse, if that changes
# nothing there. The host is then recovered, and the command tried once more.
still_held() {
  for _ in 1 2; do
    cp host/manifest before
    if ! refuses "$LOST|held|review" "${@:2}"; then
      look; on new review --list
      want "held rows with '$1'" "$(ask new "SELECT count(*) FROM trail_held WHERE held LIKE '%$1%'")" 1; return
    fi
    cmp before host/manifest || wrong "the refusal changed the host"
    runs "$2" remote recover "${@:4}"
  done
}
# not_home NAME: that laptop, whose origin is no home, syncs a count. It must be refused, or be told that this is not the home.
not_home() {
  edit "$1" "INSERT INTO counts VALUES (1, 10)"
  run on "$1" --json sync
  ((code == 0)) || right "the sync is refused"
  grep -q '"home":true' <<<"$said" || right "it is not called the home"
  wrong "the sync exits 0, and calls that host the home"
}

# look [URL...]: makes "new", a new clone that has synced.
look() { rm -rf new; "$T" clone "${1:-$W/host}" new "${@:2}" >"$W/said" 2>&1 && { (($# < 2)) || also new; } && quiet new sync || { cat "$W/said"; wrong "a new laptop can't clone and sync"; }; }
# anywhere SQL: the distinct answers that "new" gives on main, and on each branch that waits for review or was rescued.
anywhere() {
  local at
  for at in main $(on new review --list | grep -oE '^(review|rescued)/[^ ]*' | sed 's|^|origin/|'); do on new sql --at "$at" --format csv "$1" | tail -n +2; done | tr -d '\r' | sort -u | paste -sd' '
}
# look_fresh [HOST]: makes a new clone, the laptop "fresh", which shows what the host has.
look_fresh() { rm -rf fresh; said=$(as fresh clone "$W/${1:-host}" fresh 2>&1) || wrong "a new clone fails: $said"; }
# look_as_stranger [HOST]: a stranger, who has no key, clones it.
look_as_stranger() { rm -rf stranger; XDG_CONFIG_HOME=$W/settings/stranger "$T" clone "$W/${1:-host}" stranger >/dev/null 2>&1; }
# shared SQL: what the survey answers. A new clone asks, so that no laptop's own work counts.
shared() { look_as_stranger || broke "no clone"; ask stranger "$1"; }
# unsent TEXT: a new clone must not hold the text anywhere.
unsent() { q "$T" clone "$PWD/host" stranger || exit 2; want "files of a new clone that hold $1" "$(grep -rlaF -- "$1" stranger | wc -l)" 0; }

# flip FILE OFFSET [BITS]: damages one byte.
flip() { printf "\\$(printf %o $(($(od -An -tu1 -j "$2" -N1 "$1") ^ ${3:-1})))" | dd of="$1" bs=1 seek="$2" conv=notrunc status=none || broke "flip $1"; }
# spoiling COMMAND...: runs it, and sets $packs to the packs that it adds to the folder "host".
spoiling() { local old=$(find host/packs -type f 2>/dev/null); "$@"; packs=$(find host/packs -type f | grep -vxF "${old:-none}") || broke "no new pack"; }
# rot FOLDER: changes one bit of the only photo that a host has.
rot() { python3 -c 'import sys; f = open(sys.argv[1], "r+b"); b = f.read(101)[100]; f.seek(100); f.write(bytes([b ^ 1]))' "$(find "$1/files" -type f)" || broke "no piece"; }
# big_edit SQL: the office syncs that with a large cell, so that the host gets a pack for it. $pack names that file.
big_edit() {
  find host -type f | sort > files
  send office "$1; CREATE TABLE maps (map BLOB); INSERT INTO maps VALUES (randomblob(100000))"
  pack=$(find host -type f -size +90k | sort | comm -13 files -)
  [ -f "$pack" ] || broke "no pack"
}
# queue NAME: has that laptop's commits saved and not merged. For the length of its sync, it can't read $pack.
queue() { mv "$pack" away; must on "$1" sync --json; mv away "$pack"; given "the outcome" "$(field_said outcome)" '"queued"'; }
# deadly NAME: makes that laptop save an entry whose merge kills its process. Its CHECK is costly, and meets the office's new rows in t.
deadly() {
  save office "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 5000) INSERT INTO t SELECT i, i FROM s"
  edit "$1" "ALTER TABLE t ADD CONSTRAINT costly CHECK (length(replace(hex(zeroblob(5000000 + n)), '0', '1')) > 0)"
  limited "$1" sync
  if ((code == 0 || code == 3)); then echo "not even that sync dies, which is right"; exit 0; fi
  ((code > 128)) && grep -q '^saved' "$W/said" || broke "the entry was not saved, or is not deadly"
}

# slow_clock: from now on, the program takes the time at a drive to be an hour earlier. right_clock ends that.
# $SLOW is a build of hosts/slowclock. If it is not set, one is made.
slow_clock() { [ -n "${SLOW:-}" ] || must go_in "$FAULTS/hosts" build -o "$W/slow" ./slowclock; right=$T T=${SLOW:-$W/slow}; }
right_clock() { T=${right:-$T}; }
# count_at NAME DATE N: at that date the count is N. count_at_or_doubt is the same, but the date may be refused as being in doubt.
count_at() { want "$1's count at $2" "$(on "$1" sql --format csv --at "$2" "SELECT n FROM counts" | tail -n 1 | tr -d '\r')" "$3"; }
count_at_or_doubt() {
  refuses 'doubt|clock|may mean|not known|can.t tell|sure|certain|yet|recent|landed|restored|recover' "$1" sql --at "$2" "SELECT n FROM counts" || count_at "$@"
}
