# A copy of the home is reached through the endpoint of an AWS profile.
# Right: a sync with a camp's copy is refused, or says that the work is not yet in the survey. Control: the same through AWS_ENDPOINT_URL.
. "$(dirname "$0")/lib.sh"
serve() { "$T" bucket serve --dir $1 --listen 127.0.0.1:0 >$1.url 2>$1.log & within 10 grep -s http $1.url || broke "no server"; up "$(cat $1.url)"; }
serve real; real=$url; serve camp; camp=$url; [ -n "$real" ] && [ -n "$camp" ] || broke "no address"
mkdir .aws; printf '[%s]\nendpoint_url = %s\nregion = us-east-1\naws_access_key_id = id\naws_secret_access_key = secret\n' default "$real" "profile camp" "$camp" >.aws/config
triggered || export AWS_ENDPOINT_URL=$real
must found s3://surveys/rivers; must "$T" clone s3://surveys/rivers ana
for key in $(curl -s "$real/surveys?list-type=2" | grep -oP '(?<=<Key>)[^<]*'); do curl -sf "$real/surveys/$key" | curl -sf -X PUT --data-binary @- "$camp/surveys/$key" || broke "copy $key"; done
must on ana sql "INSERT INTO t VALUES ('ana', 1)"
if triggered; then AWS_PROFILE=camp on ana sync -m work; else AWS_ENDPOINT_URL=$camp on ana sync -m work; fi >camp.said 2>&1; echo "at the camp: exit $?"; cat camp.said
echo ana >told; lacking s3://surveys/rivers; echo "the home lacks: [$lost]"
on ana sync -m work; echo "back at the home: exit $?"
! grep -q 'safe on the host' camp.said || wrong "the copy was called the home"
