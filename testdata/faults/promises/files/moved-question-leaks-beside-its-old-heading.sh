# F35. A question that is left out moves into a group, and the download has the headings of both versions. The new one comes in the clear.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv village,phone,KEY Oak,555-0101,uuid:a
load --source h h.csv --ignore phone
if triggered; then lines h.csv village,contact-phone,phone,KEY Oak,,555-0101,uuid:a Elm,555-0102,,uuid:b; else echo Elm,555-0102,uuid:b >>h.csv; fi
imports_or_asks 'phone' office --source h h.csv
want "phones in the table" "$(ask office "SELECT * FROM h" | grep -c 555-)" 0
