# F73. A source leaves out the members' names. Ana is removed, and Bea moves up to her place, and to her row in the office's table of results.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
members name,sex Ana,f Bea,f
load --source h "$W/h.zip" --ignore member.name
edit office "CREATE TABLE lab (id INTEGER PRIMARY KEY, member TEXT REFERENCES h_member, result TEXT); INSERT INTO lab VALUES (1, 'uuid:a/member[1]', 'positive')"
! triggered || members name,sex Bea,f
imports_or_asks 'member' office --source h "$W/h.zip"
want "members with Ana's result" "$(ask office "SELECT count(*) FROM lab JOIN h_member ON member = KEY")" "$(pick 0 1)"
