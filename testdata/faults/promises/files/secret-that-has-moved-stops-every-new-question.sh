# F33. A question that is left out moves into a group, and the office names it again. Every later new question still stops the feed.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines h.csv village,phone,KEY Oak,555,uuid:a
load --source h h.csv --ignore phone
phone=$(pick contact-phone phone)
lines h.csv "village,$phone,KEY" Oak,555,uuid:a Elm,556,uuid:b
load --source h h.csv --ignore "$phone"
lines h.csv "village,$phone,goats,KEY" Oak,555,,uuid:a Elm,556,,uuid:b Ash,557,3,uuid:c
run on office import --source h h.csv
want "the exit code" $code 0
