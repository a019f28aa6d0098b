# X8: a nested repeat's rows went to another household

**Found by** the tester of outside services, a model, who read what the servers write. No real server was run. It took a Kobo repeat with a name of over 31 characters, and another repeat in it.

**Cause.** Kobo cuts a sheet's name, but not `_parent_table_name`. A parent that matched no sheet was taken for the form.

**Fix.** The name is cut in the same way. A parent that is not in the row's `_submission__id` is refused.

**Test.** `kobo-nested-repeat-goes-to-another-household.sh`.

**Cost.** Rows that an earlier release misplaced are deleted and added in their right place by the next import.
