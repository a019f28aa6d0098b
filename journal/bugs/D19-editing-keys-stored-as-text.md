# D19: the shell stored an editing key that was typed ahead

**Found by** the tester of the last fixes, a model. Over a slow link Ctrl-W arrived together with other keys, and went into the text.

**Cause.** D18's fix took every control character that comes with text for part of a paste.

**Fix.** Ctrl-A to Ctrl-F, and Ctrl-N, P, T, U and W, are always keys. Ctrl-K and Ctrl-L are a word processor's line and page breaks, so those stay text if they come with text.

**Test.** `leads/shell-stores-editing-keys-typed-ahead`.

**Cost.** Those always-keys can't be pasted. Give such a statement on standard input.
