# V4: private columns skipped the guards of plain ones

- **Found by** a tester of the page, a model.
- **How it showed.** `+3` over 10 stored 3, and `1.250` beside `3,5` stored 1.25. Pasted dates didn't settle each other's order.
- **Cause.** Those guards asked for the column's declared type, which is `PRIVATE`.
- **Fix.** They ask for its plain type, in the program and in the page.
- **Tests.** `e2e/private-twins.test.js`, in a browser.
- **Cost.** None.
