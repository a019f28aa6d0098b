# One slice of an unfinished upload is cut short on the host, as by a restore that ran out of room. The listing shows that.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
slices() { http "${url:?}/surveys?list-type=2&prefix=rivers/packs/" | grep -oE '<Key>[^<]*\.[0-9]+-[0-9]+' | cut -c6-; }
start_bucket "$NOISE" ana
edit ana "$(noise 700)"
echo 1.05 >link.delay; echo 3 >link.spare; rule link drop 'PUT .*/packs/'
begin ana sync; within 90 test -e link.caught || broke "the upload was not cut"
sleep 1; stop $pid; lift link
first=$(slices | head -n 1); [ "$first" ] || broke "no slice"; echo $first
triggered && must http -f -X PUT --data-binary short "$url/surveys/$first"
echo 0 >link.delay; runs ana sync; ((code == 0)) || does ana sync
look $S3 --endpoint "$via"; want rows "$(ask new 'SELECT count(*) FROM t')" 700
