# Each answer takes 3.2 s, as on a busy satellite link or a loaded host, but the link is wide and never drops.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "$NOISE" ana
edit ana "$(noise 8000)"
if triggered; then echo 3.2; else echo 0.8; fi >link.delay
begin ana sync
within 90 grep -q '^saved' ana.said || wrong "1.6 MB is not saved after $(grep -c 'PUT .*/packs/' link.log) requests"
