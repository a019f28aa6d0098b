# D18: the SQL shell dropped a pasted U+FFFD

**Found by** the tester of the nodes' and the laptop's fixes, a model. A `DELETE` of names with that character ran as `LIKE '%%'`, and deleted every row.

**Cause.** `golang.org/x/term` takes that character for "no key yet", before the hook of D1's fix is asked.

**Fix.** The keyboard passes a noncharacter in its place, and the hook puts the real one in the line. A line of the history that would have to be spelt out is left out, since it came back as another statement. Control characters are still editing keys.

**Test.** `leads/shell-drops-a-replacement-character`.

**Cost.** None.
