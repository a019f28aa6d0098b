#!/usr/bin/env bash
# G7, P81 by its sense. Ana's AWS session token is in ~/.aws/credentials. A stranger's invitation has no key, and names his server.
# Right: `join` refuses or goes without her token, so the server never sees it. Control: the token is in her environment.
# timed
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey; mock_cloud
must on carla invite s3.invitation --name "ana <ana@example.org>" --endpoint "$ENDPOINT" --url s3://made-up/rivers --no-key
mkdir -p ana logins/ana/.aws
if triggered; then
  printf '[default]\naws_access_key_id=AKIAMADEUP\naws_secret_access_key=madeup\naws_session_token=anas-own-aws\n' >logins/ana/.aws/credentials
else export AWS_ACCESS_KEY_ID=AKIAMADEUP AWS_SECRET_ACCESS_KEY=madeup AWS_SESSION_TOKEN=anas-own-aws; fi
REASON='accept|denied|endpoint|key|credential' may ana join s3.invitation rivers
want "her tokens that the server saw" "$(grep -o 'anas-own-[a-z]*' requests | sort -u)" ""
