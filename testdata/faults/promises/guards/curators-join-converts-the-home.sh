# G155. A curator only joins with a second laptop, which has the new program. The home must stay open to 0.5.0 until she syncs. In the control a member joins.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
new=$T T=$OLD5; private_survey "$SITES" ana
who=$(pick office ben); must on office invite "$W/second.invitation" --name "$who <$who@example.org>" --no-key
XDG_CONFIG_HOME=$W/settings/second must "$new" join second.invitation second
edit ana "INSERT INTO notes VALUES ('later')"; run on ana sync
want "the exit of a sync by 0.5.0" "$code" 0
