# V3: a reload destroyed a refused private value

- **Found by** a tester of the page, a model.
- **How it showed.** `51.4471 N` in a private `REAL` came back as `sealed: type it again`. In V14, a refused row lost its reason, and showed lines of sealed text.
- **Cause.** A kept draft replaced any private value that it could not seal, even a reader's. It dropped the reason whenever it had sealed anything.
- **Fix.** A value that must still be corrected is kept as it was typed. Sealing it as text was rejected, since a volunteer could then neither see nor correct it. The reason goes only if it quotes a value that was sealed.
- **Tests.** `e2e/private-twins.test.js`, in a browser.
- **Cost.** Such a value is in the clear on that laptop until it is corrected or forgotten.
