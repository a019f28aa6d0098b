# F28. A new table is keyed by depths such as 0.25 and 2.50. The key becomes TEXT with no note, so max and > give wrong answers.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines d.csv depth,temp 0.25,10 0.75,8 "$(pick 2.50 2.5),7" 10.25,6
imports_or_asks 'depth' office profile d.csv --key depth
want "the deepest, and the rows below 2 m" "$(ask office "SELECT max(depth), sum(depth > 2) FROM profile")" 10.25,2
