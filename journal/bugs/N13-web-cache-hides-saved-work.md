# N13: a web cache made `sync` say `up_to_date` without saved work

**Found by** the tester of clients and connectors, a model. An Azure request with a SAS token got an old manifest from a shared cache.

**Cause.** Only Google's client said `no-cache`.

**Fix.** Every read and listing of every host says it.

**Test.** `clients/web-cache-hides-saved-work`. The test that lists a request's headers has the new one.

**Cost.** 25 bytes for each read.
