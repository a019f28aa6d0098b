# Sourced by each case. Exit 1: the fault shows. 2: the set-up broke. 0: right. CONTROL=1 leaves the trigger out.
# Each case runs in network and mount namespaces of its own, so it can reach nothing but its own loopback.
# README.md says what TOOLS must have.
if [ -z "${INSIDE:-}" ]; then INSIDE=1 exec unshare -nm bash "$0" "$@"; fi
python3 -c 'import socket,fcntl,struct; fcntl.ioctl(socket.socket(),0x8914,struct.pack("16sH14x",b"lo",0x41))' || exit 2
HERE=$(dirname "$(realpath "${BASH_SOURCE[0]}")"); TOOLS=${TOOLS:?give the folder of the tools}
T=$(realpath "$1"); W=$(mktemp -d "$TOOLS/w.XXXXXX"); cd "$W" || exit 2
unset AWS_CA_BUNDLE AWS_PROFILE AWS_ENDPOINT_URL AWS_ENDPOINT_URL_S3 AWS_REGION AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
export AWS_EC2_METADATA_DISABLED=true HOME=$W GOMAXPROCS=2 TZ=UTC
mounts=()
trap 'cd /; for m in "${mounts[@]}"; do umount -l "$m"; done 2>/dev/null; { kill -9 $(jobs -p); wait; } 2>/dev/null; [ -n "${KEEP:-}" ] || rm -rf "$W"' EXIT
trap 'exit 2' INT TERM
triggered() { [ "${CONTROL:-}" != 1 ]; }
broke() { echo "the set-up broke: $*"; exit 2; }
wrong() { echo "wrong: $*"; exit 1; }
must() { "$@" >"$W/said" 2>&1 || { cat "$W/said"; broke "$*"; }; }
within() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do ((SECONDS < end)) || return 1; sleep 0.1; done; }
on() { local d=$1; shift; XDG_CONFIG_HOME=$W/settings/$d TABLETRAIL_AUTHOR="$d <$d@example.org>" "$T" -C "$d" "$@"; }
DEBLIBS=$TOOLS/root/usr/lib:$TOOLS/root/usr/lib/x86_64-linux-gnu:$TOOLS/root/usr/lib/x86_64-linux-gnu/ceph:$TOOLS/root/lib/x86_64-linux-gnu
# s3 METHOD PATH [CURL ARGS]: a signed request to $url.
s3() { [ -n "$url" ] || broke "no endpoint"; curl -s -m 30 --aws-sigv4 "aws:amz:${AWS_REGION:-us-east-1}:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X "$1" "$url$2" "${@:3}"; }
# upload FOLDER /BUCKET/PREFIX: copies a backup, the manifest last.
upload() { local f; for f in $(cd "$1" && find . -type f ! -path './.work/*' ! -name manifest | cut -c3-) manifest; do must s3 PUT "$2/$f" -f --data-binary "@$1/$f"; done; }
# found URL [FLAGS]: the office makes a survey there. Its status is that of the sync.
found() { must "$T" init office; must on office remote add origin "$@"; must on office sql "CREATE TABLE t(who TEXT PRIMARY KEY, n INTEGER)"; on office sync -m start; }
# storm ROUNDS NAME...: all add a row and sync at once. "told" lists the rows whose sync exited 0.
storm() {
  local r n pids; : >told; : >codes
  for r in $(seq "$1"); do
    for n in "${@:2}"; do must on "$n" sql "INSERT INTO t VALUES ('$n-$r', $r)"; done; pids=()
    for n in "${@:2}"; do { on "$n" sync -m "$r" --timeout "${LIMIT:-60s}" >"$n-$r.said" 2>&1; c=$?; echo $c >>codes; ((c)) || echo "$n-$r" >>told; } & pids+=($!); done
    wait "${pids[@]}"; ${BETWEEN:-true} || break
  done
  echo "exit codes:" $(sort codes | uniq -c | awk '{print $2 " x" $1}')
}
# lacking URL [FLAGS]: sets $lost to the rows that were called saved, and that a new clone lacks.
lacking() {
  rm -rf new; "$T" clone "$1" new "${@:2}" >new.said 2>&1 && on new sync >>new.said 2>&1 || { cat new.said; lost="(no clone can be made)"; return; }
  lost=$(on new sql --format csv "SELECT who FROM t" | tr -d '\r' | sort | comm -13 - <(sort told) | paste -sd' ')
}
# Each of these starts a server with the bucket "surveys", and sets $url once it answers.
up() { within "${2:-30}" curl -s -m 1 -o /dev/null "$1" || broke "no server"; url=$1; }
standin() {
  export AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=secret
  "$T" bucket serve --dir bucket --listen 127.0.0.1:0 >bucket.url 2>bucket.log & within 10 grep -s http bucket.url || broke "no server"; up "$(cat bucket.url)"
}
garage() {
  printf '%s\n' "metadata_dir='$W/g/meta'" "data_dir='$W/g/data'" "db_engine='sqlite'" "replication_factor=1" "rpc_bind_addr='127.0.0.1:3901'" "rpc_public_addr='127.0.0.1:3901'" \
    "rpc_secret='$(printf %064d 1)'" "[s3_api]" "s3_region='garage'" "api_bind_addr='127.0.0.1:3900'" >garage.toml
  local g=("$TOOLS/gar/bin/garage" -c garage.toml); TOKIO_WORKER_THREADS=2 "${g[@]}" server >garage.log 2>&1 & within 20 "${g[@]}" status || broke "no garage"
  export AWS_ACCESS_KEY_ID=GK$(printf %024d 1) AWS_SECRET_ACCESS_KEY=$(printf %064d 2) AWS_REGION=garage
  must "${g[@]}" layout assign -z a -c 1G "$("${g[@]}" node id -q 2>/dev/null | cut -c1-16)"; must "${g[@]}" layout apply --version 1
  must "${g[@]}" key import --yes -n k $AWS_ACCESS_KEY_ID $AWS_SECRET_ACCESS_KEY; must "${g[@]}" bucket create surveys; must "${g[@]}" bucket allow --read --write --owner surveys --key k
  up http://127.0.0.1:3900
}
