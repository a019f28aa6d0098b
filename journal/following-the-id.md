# Following the ID

The merge matches rows by their IDs. Blame, the authors of conflict rows, the news and the split still went by keys, so each took a move for a deletion and an insert (A11, A23, Y4, Y5, Y8). Each now finds a row that has moved by its ID, and a move writes only the key. Rows that never moved are still found by key, which the index of history makes cheap.

## Tried

- Following a row only if its mark has a former key. A row that was moved away and back has none, which the generator of `TestWritersAreFollowedThroughCorrectedKeys` found in 2 of 40 seeds. The commits' lists of shifted keys now tell.
- For blame, a new search under the old key at each move was turned down. Every later merge of a stale laptop would have started another. One walk now serves all of the row's keys.
