# X12: a repeat's HXL tags became a member

**Found by** the tester of outside services, a model, who read what the servers write. No real server was run. With `--skip 2`, a Kobo repeat gained a member `#contact+name`.

**Cause.** `--skip` applied to the first sheet alone, and the added keys hid the row from the check for hashtags.

**Fix.** In a Kobo workbook with repeats, a row of nothing but hashtags is left out of every sheet.

**Test.** `kobo-tags-of-a-repeat-become-a-member.sh`.

**Cost.** None.
