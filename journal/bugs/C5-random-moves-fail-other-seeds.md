# C5: `TestRandomMovesKeepEachRowOnce` failed on other seeds

The first pass of testing found it. It was a model.

**How it showed.** Nine of the seeds 1300 to 1499 failed, each for a clash that the test didn't expect. None lost or misplaced anything.

| seeds | cause | now |
| --- | --- | --- |
| 1344, 1354, 1382, 1404, 1447, 1478 | A side added to a count and then restored it. That sets the count, and the test compared only the numbers. | The test demands the clash (`resetClashes`). |
| 1302 | [R29](R29-held-for-a-merged-tangle.md), in a lander's batch | mended |
| 1479 | A child of a tangle's row was deleted, while the other side answered that tangle. docs/keys.md says that such work is asked about. | The test allows a tangle that shows a row of one which was answered since the base. |
| 1332 | [M53](M53-restored-row-clashes-with-a-move.md) | still fails, and the test is right |

**Test.** `TestChosenMovesKeepEachRowOnce` keeps five of the seeds.

**A wrong guess.** We first had the test demand a clash between such a count and a move of its row. The count then has only one writer, so there is none.
