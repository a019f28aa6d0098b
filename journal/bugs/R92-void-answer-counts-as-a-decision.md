# R92. An answer whose conflict had gone counted as a decision

**Found by** the merge's model, in three stories of a sweep of 100,000 (seeds 70090540, 70016094 and 70095120). 0.3.0 does not have it.

**How it showed.** Three additions to a deleted row's count wait, and the curator takes `theirs` for all at once. One branch at a time gives their sum. The review of many asked again about the last, and `theirs` then dropped the other two.
After a review of just two, a third addition that synced later waited needlessly, and the first author heard that she had been overruled. Answers about a whole table went wrong in the same way.

**Cause.** The first answer brings the row back, so the second branch merges cleanly and its answer is void. The fix of [L7](L7-news-false-or-missing.md) logs such an answer, so that its author hears of it.
It was logged as any other, and a merge reads `theirs` as "ours was left out". So the count no longer matched the additions that stood, and looked typed.

**Fix.** A void answer stays out of the commits that later turns go on from. In the review's own commit it has a flag. `trail_resolutions` and the news show it, no merge goes by it, and it overrules no other answer.

**Guessed wrongly.** [W13](W13-card-shows-replaced-value.md) has another cause.

**Tests.** `reviews/answer-whose-conflict-went-makes-a-later-addition-clash`, `reviews/answer-whose-conflict-went-makes-a-later-sync-wait`, and the three stories in the model's `found.txt`.

**Cost.** Format 4 uses one more bit of a resolution's flags. No time was measured.
