# V62: browser tests that failed by chance, or in one browser

**Found by** two runs of CI, which were refused, and then by the developer of the page, a model, who read all the browser tests and ran them with delays.

| test | cause | fix |
| --- | --- | --- |
| `search-misses-the-yes-that-is-shown` | It read a request's body. Playwright's driver for Firefox gives every request an empty one, so this was no chance: the test could never pass there, and `?.` would have made it a timeout. No other test reads a body through the driver. | It waits for the search to end, and asserts which rows the grid shows. Without the fix of [V42](V42-search-misses-yes.md) it fails in both browsers. |
| The export in `photos` | Its pattern ran on into a row's mark if that had the letters `png`. Marks are random consonants. The words that other tests look for in exports all have a vowel. | The pattern needs the dot. |
| `calc` | It copied once the table held the pasted rows. Until the page has the program's answer, it copies the cells as they were pasted. | It waits until the tab has nothing left to save. |
| The restart in `refused` | It waited for a refused new row, and then typed in a stored one. That shows its refused value only after the rows are read again. | It waits for that value too. |
| The day in `tally` | It read today's date after the page had, so midnight could come between. This was found by reading. | It takes the date from before the key or after it. |
| Abort in `desk` | The page: [V60](V60-abort-listed-an-older-state.md). | |
| The signals in `stopped` | The page: [V61](V61-late-status-took-the-stop-notice-away.md). | |

**Runs.** Each is of all the tests, on 32 cores under a load of 100 to 240. A random delay held a quarter of the page's requests and a quarter of its answers, through a wrapper around `fetch` that is not kept.

| browser | delay | failures |
| --- | --- | --- |
| Chromium, twice | none | none |
| Firefox, three times | none | none |
| Chromium | random, up to 600 ms | `calc`, `desk`, `refused`, and one queue of saves |
| Chromium | random, up to 1,500 ms | two queues of saves |
| Chromium | random, up to 300 ms, and 60 ms in each step of the driver | none |
| Chromium | 400 ms in every status | none |
| Firefox | 200 ms in each step of the driver | none |
| Firefox | random, up to 500 ms | `stopped` |

Load alone showed none of these. Delaying the page's calls did, as in [C10](C10-browser-tests-did-not-wait.md).

**Left as they are.** The two queues are "A column is typed down through a filter…" in `whole` and "Random typing beside another writer…" in `grid`. They give 150 and 50 saves 20 seconds, and the added delays alone come to about that. Without delays, under a load of about 110, the first needed 1.8 s in Chromium and 0.1 s in Firefox.

**A lesson.** Run a new browser test in both browsers before it lands.

**Cost.** None.
