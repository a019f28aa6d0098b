#!/usr/bin/env bash
# Ana and Ben have a MinIO key for the north's prefix alone. Expected: they join, sync, merge, send a photo and clone with it,
# and it reads nothing of the south or the whole. Control: the key is for the whole bucket, and reads those too.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
minio disk
[ -n "$url" ] || broke "no endpoint"
export AWS_ENDPOINT_URL=$url
must "$T" init office
must on office sql "CREATE TABLE sites (id INTEGER PRIMARY KEY, region TEXT, n COUNTER, photo FILE); INSERT INTO sites VALUES (1, 'north', 10, NULL), (2, 'south', 20, NULL)"
must on office regions on sites.region
must on office remote add origin "$S3"
step office sync -m start
step office exchange
for name in ana ben; do must on office invite "$W/$name.invitation" --name "$name <$name@example.org>" --region north --no-key; done

prefix=${S3#s3://surveys/}/regions/north/
triggered || prefix=
policy='{"Version": "2012-10-17", "Statement": [
  {"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::surveys", "Condition": {"StringLike": {"s3:prefix": "'$prefix'*"}}},
  {"Effect": "Allow", "Action": ["s3:GetObject", "s3:PutObject"], "Resource": "arn:aws:s3:::surveys/'$prefix'*"},
  {"Effect": "Allow", "Action": "s3:DeleteObject", "Resource": "arn:aws:s3:::surveys/'$prefix${prefix:+inbox/}'*"}]}'
granted=$(curl -sS --aws-sigv4 aws:amz:us-east-1:sts -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$url/" \
  -d Action=AssumeRole -d Version=2011-06-15 -d DurationSeconds=3600 --data-urlencode "Policy=$policy")
part() { sed -n "s|.*<$1>\(.*\)</$1>.*|\1|p" <<<"$granted"; }
[ -n "$(part SessionToken)" ] || broke "no key: $granted"
narrowly() { AWS_ACCESS_KEY_ID=$(part AccessKeyId) AWS_SECRET_ACCESS_KEY=$(part SecretAccessKey) AWS_SESSION_TOKEN=$(part SessionToken) "$@"; }
works() { narrowly "$@" >heard 2>&1 || wrong "$*: $(cat heard)"; }

for name in ana ben; do works as $name join "$W/$name.invitation" $name; done
echo heron >heron.jpg
works on ana sql "UPDATE sites SET n = n + 1, photo = attach('$W/heron.jpg')"
works on ben sql "UPDATE sites SET n = n + 2"
for name in ana ben; do works on $name sync -m work; done
step office exchange
works on ben sync
works on ben verify --remote
want "the north's count in the whole" "$(ask office "SELECT n FROM sites WHERE photo IS NOT NULL")" 13

read=0
for address in "$S3" "$S3/regions/south"; do
  rm -rf other; narrowly as ana clone "$address" other >heard 2>&1 && read=$((read + 1))
done
want "the other hosts that the key reads" $read "$(pick 0 2)"
