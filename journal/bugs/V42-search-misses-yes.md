# V42: a search for "yes" missed the rows that show it

- **Found by** the tester of the clients, a model.
- **How it showed.** The grid found no row.
- **Cause.** A BOOLEAN was searched as 1 or 0.
- **Fix.** The search and the filter `contains` take it as yes or no.
- **Tests.** `search-misses-the-yes-that-is-shown.test.js`.
- **Cost.** A search for 1 no longer finds a yes.
