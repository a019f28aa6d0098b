# A variable names the home's server, and the standby has an endpoint of its own. The home is lost, and the standby takes its place.
# Expected: the laptops follow, though the variable is still set. Control: the home lasts.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
serve spare; loopback "$url"; spare=$url
serve bucket; loopback "$url"; export AWS_ENDPOINT_URL=$url
must as office init office; must on office remote add origin $S3; save office "$COUNTS"
must on office remote standby s3://spare/rivers --endpoint "$spare"
must as ana clone $S3 ana; syncs ana
if triggered; then
  restart rm -rf bucket
  does office remote home standby --force
fi
edit ana "INSERT INTO counts VALUES (1, 12)"; does ana sync; does office sync
gives office "SELECT n FROM counts" 12
