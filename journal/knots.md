# Answers that move rows

This follows [identity.md](identity.md) and [decisions.md](decisions.md).

## The problem

Eleven sweeps of the model had mended one story at a time, and eight of the 37 that were left involved an answer. A row was doubled, an edit reached another row, or a decision was overruled.
They broke two assumptions.

- **The recorded moves say which row is which.** They lead from a commit's first parent, so they can follow a row only while that parent has it. An answer removes rows and brings others back.
- **An answer is about a key.** A tangle's answer named the keys of just one of its tables. And two curators may know one row by different keys.

## Options

| option | verdict |
| --- | --- |
| Record better moves for each kind of answer | This had been the way. One such mend recorded a replacement for keeping ours. It later doubled a row itself, and made the additions of stale laptops clash. It is gone (db0b998). |
| Believe no trail under any key that any answer named | Not built. Once a renumbering was turned down, every stale addition to that site would wait in a tangle, where either answer loses a count. |
| Match the rows of an answered tangle by their cells alone | Not built. In a table that is mostly its key, different rows have equal cells. |
| **Record all keys of the tangle, and follow a row among them only if the trail and the cells agree** | Chosen. Such a set of keys is a knot. |

A knot's keys are merged as one group, so a row that has lost its trail can't be there twice. An answer that kept ours against work which the base never had is passed over, since nothing has happened as seen from there.
The knots also stand for the tangle where two decisions are compared, and where a split asks whether a row was decided.

Looking for knots adds one indexed walk to each source. Three runs each of `BenchmarkHotCounts` with stale laptops took 0.9 to 1.2 s with it and 0.7 to 1.5 s without, so its cost is lost in the noise.
A knot's keys are read again for each source that lacks it. That was not timed for a tangle of many thousand rows.

## What denser stories found

The model's own stories seldom have an answer and then more work on the same rows. So I used a throwaway generator, in which a few people move, swap and reuse three keys, review at once, and go on unheard.

| the code | stories | failed |
| --- | --- | --- |
| before knots | 13,500 | 7 |
| with knots | 6,000 | 1 |
| the same, once the model demanded the very row in `trail_held` | 18,000 | 20, of which 17 were the one fault of the listing |
| with the listing mended | 15,000 | 3, one of them the model's own |
| db0b998 | 15,000 | 0 |
| 03aaf6a | 20,000 | 0 |

| fault | rule |
| --- | --- |
| Two answers named one row by different keys, and one was overruled. | Answers meet if any move around them connects their keys. |
| Two answers gave one value to different questions, and a value that one had turned down won. | The base gets the agreed value only if both chose between the same two values. |
| `ours` was refused for an orphan whose deleted parent had followed a move. | That is a tangle, for which `ours` changes nothing. |
| A row that had come back followed its parent to a key that no move could record. | It is in a tangle with that parent. |
| A split landed the deletion of a moved row and held its arrival, since an answer had cut the trail. | Both ends of each commit's moves wait together. |
| A held child had another parent and the same cells, so `trail_held` didn't list it. | It lists the children of each value that has passed to another parent. |
| A new child followed its parent into the key of a deleted row, and got that row's new children. | A key that ours has deleted is tracked if a row comes to it and the table has children. |
| A review of many is one commit, whose net moves had lost a key of a tangled row. A later answer deleted the row. | A knot has every key of its rows' chains. |
| `both` was offered though one side had deleted a child and the other had given it another parent with the same code. | A row of a tangle records that it has another parent. |
| An answer brought back the row before last under a key, and got the last one's children. | That uses the key again, if any row was inserted there since the answer's base. |

I first mended the last of these where the answer is carried out. That missed a curator who keeps her own row, which changes nothing, and a key that is used again only after the answer. So the later merge now reads it from the answer's notes.

## What could be deleted

Eleven special cases of the merge were switched off in turn, and the stories that once failed were played again. Six were still needed.
Two stood in for commits that a review of many now makes, and went. Three others passed, and stayed: one lets new children follow a row that was brought back, and two guard histories without any answer, which knots don't cover.
The replacement for keeping ours was among the six, and went once the test of what the base never had was exact. So this work added more lines than it removed.
