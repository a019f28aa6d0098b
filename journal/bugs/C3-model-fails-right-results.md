# C3: the model failed right results

**Found by** the last sweeps of 0.3.0, which left eleven stories in `open.txt`. A tester, a model, sorted them into the product's faults and the model's. The judgements below are model-labelled too.

Three passed once R8, M4 and S4 were mended. In the other eight the tables were right, in one of them since the fix of R3. All are now in `found.txt`.

| story | why the result is right | what the model got wrong | what it now accepts |
| --- | --- | --- | --- |
| 1, 4 | A person turned the missing value down in a conflict row. | Held work had removed that value too, so the answer seemed to say nothing. A later rejection or withdrawal then seemed to bring it back. | An answer removes a disputed value if only held work had removed it before. |
| 2 | A curator brought the sample back in a conflict row. | An earlier rejection had kept it too, and got the blame. | A change to `main` is not `taken back` if an answer about that very fact had seen the rejection. |
| 3 | The column had been rejected, and no review adds it, so it doesn't wait. | A revert of held work brings the rest of that work back to its laptop. The model took the rest for a new edit. | Nothing at a merge. The revert's event leaves out what other held work has said. |
| 5, 10 | The author saw the emptied cell, and wrote the value again. | A held deletion of the row hid that second writing. | A value is not `picked` if someone who saw the emptying wrote it again, and only held work has removed it since. |
| 8 | A curator kept a sample, which brought its site back, and was asked again before the sample went. | The conflict row had a hidden key by then, so the model found no row for it. | Such a conflict row is about the rows that the same question was about a round earlier. |
| 11 | Bob chose his value against NULL in a conflict row. Ann's emptying equals the one that he saw. | It took her emptying for a new change. | A value is not `picked` if an answer at that cell chose it against NULL, with the same old value shown. |

**A wrong guess.** For 5 and 10 I first excused the value while the deletion waited. The story then failed again as soon as that deletion was rejected.

**Tests.** `TestStoriesThatOnceFailed` plays them. `TestOnlyAnAnswerAgainstAnEmptyCellExcusesAPick` and `TestARewritingExcusesAPickOnlyWhileItStands` show that the next case over still fails.

**Cost.** None to the product. In story 8 the conflict row names its sample by a hidden key, which tells a person little.
