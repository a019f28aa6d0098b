# I30: a cell with an unknown key stopped every revealed export

- **Found by** the project's own records.
- **How it showed.** One cell named a key that never existed, and no reader's `export --reveal` worked.
- **Cause.** A cell counted as damaged only if the laptop had its key.
- **Fix.** To a reader, a key that no commit has is damage too. That is sound since [keys go before their cells](G101-cells-saved-without-their-key.md).
- **Tests.** `cell-with-an-unknown-key-stops-the-export`.
- **Cost.** None.
