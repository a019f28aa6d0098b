# B13: a whole sync waited behind a member's answer

- **Found by** the tester of the core under faults, a model, in storm 7540. It also failed `.ci/promises` about once in 14 runs.
- **How it showed.** Ben had not heard that his row was held. He edited it again, pulled, and answered the clash. All of his next sync waited, and so did that of any crewmate who had his answer.
- **Cause.** A pull joined the held rows again, and so asked a member the curator's question. The lander then refused the answer. It also refused a join of a colleague's rows that asked nothing, and any answer after a join, whatever that was about.
- **Fix.** A member's pull joins only the reviews that it would ask nothing about. His later edits meet the shared version, as they do if he has heard of the hold, and his first value still waits. The lander lets work go on from such a join, unless a member has answered for the held rows or written over a colleague's.
- **Tests.** `own-rows-wait-behind-a-members-answer`, `crewmates-rows-wait-behind-a-members-answer` and `pull-beside-a-held-site-holds-the-whole-sync`.
- **Cost.** One trial merge in such a pull. An addition on top of a held one clashes in that pull, where a sync would have added it to what waits.

Two other cures were weighed. Putting the answered row back would land a decision without what it decided. Refusing the pull would cut a crew off from its stick.
