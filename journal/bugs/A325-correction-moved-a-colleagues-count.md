# A325: a correction of one's own visit moved a colleague's count

**Found by** the tester of field stories, a model.

**How it showed.** Ana and Ben each entered visit 4 at the weir. Before she heard of his, she corrected hers to the ford, and his heron went along. It clashed only if he synced last.

**Cause.** From her commit as the base, his equal insert was only a birth that the row had gained. That counted as a change against a deletion or a new key, but not against a corrected cell.

**Fix.** `merge/rows_equal_inserts.go`: a cell clashes if one side replaces its value while the other has an insert of which that side hasn't heard. A blank that is filled in, a `COUNTER`, a new column and a reference that follows its parent still merge.

**Test.** `correction-of-own-visit-moves-a-colleagues-count` and `work-beside-an-unheard-equal-row`.

**Cost.** One new question, whose base and ours are equal. It is not asked in a revert, or for a row that the merge follows through a change of key.
