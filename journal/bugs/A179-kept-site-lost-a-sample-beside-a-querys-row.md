# A179: a kept site lost its sample beside a query's row

**Found by** a tester of the fixes, a model.

**How it showed.** Ana deleted a counted sample, planned June's with a query, and deleted the site. The kept site lacked the counted one. No release had it.

**Cause.** [A150's first fix](A150-kept-site-had-its-renumbered-samples-twice.md) took any query for a renumbering.

**Fix.** That guess is gone, and the query's rows are asked about.

**Test.** `kept-site-loses-a-sample-beside-a-querys-row`.

**Cost.** That question.
