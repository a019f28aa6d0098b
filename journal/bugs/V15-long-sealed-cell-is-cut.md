# V15: the page cut a long sealed cell short

- **Found by** a tester of the page, a model.
- **How it showed.** A volunteer's Backspace and Enter on a long private value was refused as a damaged cell.
- **Cause.** The grid got only the start of a long cell, and sent that back.
- **Fix.** A sealed cell is sent whole.
- **Tests.** `e2e/private-twins.test.js`, in a browser.
- **Cost.** A grid of long private values takes more bytes.
