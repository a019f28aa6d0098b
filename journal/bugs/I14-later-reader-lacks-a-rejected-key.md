# I14: a later reader could not read cells whose key was rejected

- **Found by** the project's own records.
- **How it showed.** A cell landed while its new key was held, and then turned down. A reader who was added later got NULL.
- **Cause.** An addition handed on only the keys that the group still listed.
- **Fix.** It hands on every key that the history has for that group, as far as the curator or the spare can open it.
- **Tests.** `later-reader-cant-read-cells-of-a-rejected-key`.
- **Cost.** A change of the readers reads each earlier version of the rules.
