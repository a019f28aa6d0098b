# F100: an answer that was given under the new heading stayed when it was emptied

- **Found by** a tester of the fixes, a model.
- **How it showed.** After a heading was respelled, the server changed an answer from 30 to 31 and back, and then emptied it. The 30 stayed.
- **Cause.** Any cell that equalled its value before the respelling passed for an old answer.
- **Fix.** It is old only if it has had that value after every download since.
- **Tests.** `answer-given-under-the-new-heading-stays-when-emptied`.
- **Cost.** One look-up in each of those downloads for an answer that is lacking.
