# O34: a rescued sync that was rejected on a stick was called merged

- **Found by** a developer, a model, from a tester's hint.
- **How it showed.** The sync that took the rejection home printed "carried: 1 sync of ben, merged". His rows stayed out.
- **Cause.** Rescued work travels under its review branch's name, so it was not matched with its rejection, and went home by itself.
- **Fix.** It is matched by the branch that it waits for.
- **Tests.** `rejected-rescued-sync-is-called-merged`.
- **Cost.** None.
