# G153 and G154: a curator's merge passed rules that it never asked about

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** She merged a side branch and accepted a change to one locked table. A change to another, which a colleague had just locked, landed too (G153). So did an edit under a visit that she had approved and not yet synced (G154).
- **Cause.** A merge that asked anything was a review, and a review accepts its whole source. Whether it asked went by the shared `main` alone.
- **Fix.** It also goes by her own `main`. The merge lists the breaches that she knew of, by rule, table and row. The lander judges each source again, and holds any breach that is not listed.
- **Tests.** The five scripts `curators-merge-passes-*`. Two were found while mending: a lock that she had fetched but not merged, and a colleague's approval.
- **Cost.** 32 bytes for each source, and 8 for each breach or frozen row. The lander judges such a source once more. If a colleague has frozen more rows of a table, those that she accepted in that table wait again too.

## Options

| option | result |
| --- | --- |
| Read what she accepted from the merge's answers. | Not built. An answer names a table and no rows, so a new approval would pass. |
| Void the merge whenever the rules have changed. | Not built. An approval changes no rule, and an unrelated lock would hold her work. |
| List the breaches in the merge. | Taken. It was tried with both answers, both values of `hold`, a locked column, a lifted lock and a revocation. |
