#!/usr/bin/env bash
# X31. The office reaches the home by AWS_ENDPOINT_URL. That is left naming a standby copy while she invites Ana.
# Right: the invitation is refused, or Ana's work is not called saved at the home. In the control the variable names the home.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
serve bucket; home=$url; [ -n "$home" ] || broke "no server"
export AWS_ENDPOINT_URL=$home
must "$T" init office; must on office remote add origin $S3; save office "$COUNTS"
cp -r bucket copy; serve copy; [ -n "$url" ] || broke "no standby"
AWS_ENDPOINT_URL=$(pick "$url" "$home") run on office invite "$W/ana.invitation" --name "ana <ana@example.org>" --no-key
unset AWS_ENDPOINT_URL
triggered && refused environment && [ ! -e ana.invitation ] && right "the invitation is refused"
grep -q '"endpoint": *"http://127.0.0.1' ana.invitation || broke "the invitation has no endpoint"
XDG_CONFIG_HOME=$W/settings/ana must "$T" join ana.invitation ana
triggered && not_home ana
AWS_ENDPOINT_URL=$home must on office sync
save ana "INSERT INTO counts VALUES (1, 10)"
