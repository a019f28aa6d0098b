# T91. A reader's removal is committed, but doesn't reach the host. The same command then says that she "is no reader", and sends nothing.
# Right: it sends the removal, or says to sync. Wrong: she reads later values. CONTROL=1: the first one got through.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$NESTS" ana ben; reader ana
$(pick offline '') run on office readers remove office ana@example.org
run on office readers remove office ana@example.org
((code == 0)) || ! grep -qi sync <<<"$said" || right "it says to sync"
syncs ben; save ben "INSERT INTO nests VALUES (2, '$SECRET')"; syncs ana
unread ana
