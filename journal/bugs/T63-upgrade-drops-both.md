# T63: the upgrade dropped the answer `both` with a new key

**Found by** the tester of the operator's tools, a model.

**How it showed.** Two new sites that an open review had kept apart were asked about again.

**Cause.** That answer is given to cells, but is logged once, as an answer about two rows. So it matched no question.

**Fix.** Such a resolution also fits the cells of its row, and the key is read from the row that it shows.

**Tests.** `upgrade-drops-the-answer-both-with-its-key`.

**Cost.** None.
