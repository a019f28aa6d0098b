# S22: `+ve in Ben's trap` was exported with no guard

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It came of the fix of S19. Release 0.3.0 has it too.

**Cause.** Any apostrophe before the first separator was taken for the end of a quotation.

**Fix.** One inside a word, or after a double quote, no longer counts. Guarding every such text would take the first apostrophe off `'-ish' suffix` in files from elsewhere.

**Test.** `sheets/signed-formula-with-apostrophe-is-unguarded` and `TestQuotedSignsKeepTheirApostrophes`.

**Cost.** `+ve in James' trap` is still unguarded. A text with `(`, `|` or `!` is always guarded. The time was not measured.
