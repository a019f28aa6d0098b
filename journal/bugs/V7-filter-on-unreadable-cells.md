# V7: a volunteer's filter on a private column gave an untrue answer

- **Found by** a tester of the page, a model.
- **How it showed.** `lat is at least 51` matched no row.
- **Cause.** A cell that could not be read counted as NULL.
- **Fix.** A filter that needs the value of such a cell fails, and says why.
- **Tests.** `e2e/private-twins.test.js`, in a browser.
- **Cost.** None.
