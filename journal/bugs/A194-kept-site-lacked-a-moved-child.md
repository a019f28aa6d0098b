# A194: a kept site lacked a child whose move was rejected

- **Found by** the tester of the merge, a model.
- **How it showed.** A kept site lacked a sample whose move had been rejected, with no conflict row. So it did if the sample had been moved back (A195). A jar that the keeper had moved between the site's samples was lost too (A196).
- **Cause.** A154's fix took any move on the keeper's side to mean that an answer had let the child go.
- **Fix.** That guess is deleted.
- **Tests.** `kept-site-lacks-a-sample-whose-move-was-rejected`, `kept-site-lacks-a-sample-that-was-moved-and-moved-back` and `kept-site-lacks-a-jar-that-its-keeper-moved-within-it`.
- **Cost.** A154 was open again where there are two reviews, until [the decision](../answers-never-guess.md).
