# D18: the SQL shell dropped a pasted U+FFFD

**Found by** the tester of the nodes' and the laptop's fixes, a model. A `DELETE` of names with that character ran as `LIKE '%%'`, and deleted every row.

**Cause.** `golang.org/x/term` takes that character for "no key yet", before the hook of D1's fix is asked.

**Fix.** The keyboard passes a noncharacter in its place, and the real one is put back when the line ends. A line of the history that would have to be spelt out is left out, since it came back as another statement. We first left control characters as editing keys, and the next tester showed that a pasted vertical tab did the same harm. Those that arrive together with text now take the same way, but for the editing keys that D19 names.

**Test.** `leads/shell-drops-a-replacement-character` and `leads/shell-drops-a-pasted-control-character`.

**Cost.** Such a character shows as a box while the line is edited. A byte that is not UTF-8 becomes U+FFFD, and the noncharacters U+FDD0 to U+FDEF can't be pasted.
