# M220 to M237: narrower cases of mended bugs

The authors of the fixes, models, saw or suspected these. Another developer, a model, played them on the real program. No fix was tried at the time. The causes are from those fixes' accounts. Each script names its id and has a control. Expected results are model-labelled.

M220, M221 and M223 ended with [what stands of a download](../what-stands-of-a-download.md), and M225 to M228 when [the commit named the corrected cells](../corrected-imports.md).

**M224 is a regression.** It is right on f92b2b35, where all the others show too. T153's fix (`formerKeys` in `files/saves_declined.go`) takes a row that was deleted before the commit for the former key of a typed row that was turned down. That fix [was undone](T140-imports-and-later-decisions.md), which ends M224. M223's control had relied on it, and now leaves the rejected row's key alone.

| bug | beside | how it shows | cause |
| --- | --- | --- | --- |
| M220, M221 | [T143, T144](T140-imports-and-later-decisions.md) | A download brings back a deleted row, or an export's edit is dropped. | A revert that is rejected only in part still counts as undoing its import. |
| M223 | T153 | A rejected row never comes in again. | Two keys were corrected before the commit, and nothing says which row is which. |
| M224 | T153 | A deleted test row comes back. | See above. |
| M225, M228 | T146 | A list undoes a correction that was made before its commit. | The note of it is on one laptop, and the next import from that path replaces it. |
| M226 | T130 | A list undoes a correction of a large load. | The doubt outlasts another import only for the load's own path. |
| M227 | T146 | A list undoes a value that was put back under 0.5.0. | That release kept no note. |
| M229 | F190 | A-007 and B-007 both come in as 7. | A format's other literal text is left out. It is [now refused](../rewritten-columns.md#lost-digits). |
| M230, M231 | A318 | A held count is listed only under a crewmate. | A row keeps one author if its key was corrected, or a merge on its branch judged it. |
| M232, M233 | [A315](A315-turned-down-work-looks-landed.md) | A refused rename or constraint has no mark in the log. | The record doesn't say which commit made it. [Mended](M232-history-of-a-review.md). |
| M235 | A326 | A conflict row has no `our_author`. | The search is left out for a row whose key was corrected. |
| M236 | A323 | An overruled writer hears nothing. | The row has her key neither as the merge opens nor in the end. |
| M237 | A328 | A writer doesn't hear that her row was let in. | Only whoever synced the branch is told. |

M222 and M234 were not used. These were tried and did not show:

- T143 after a withdrawal by 0.5.0. That release refuses `revert origin/BRANCH` there.
- An unmarked commit whose child was renumbered and then deleted by an answer, in two stories.
- A missing `our_author` after an earlier clean branch of the same review.
- A lost count where a returning row was typed in by hand during the review. `resolve --theirs` refuses, and names the cause.
- M231 where the merge had no clash, M236 where the row was deleted, and M237 where the work came by stick.
