# Exact totals, and what SQL refuses

SQLite knows nothing of our dates, times and UUIDs, so `query/guard` rewrites each query before SQLite sees it. That code had 24 bugs, and half of them were about `decimal_sum`.

## The problem

SQLite's `decimal_sum` gives text. Text sorts 9 above 100, and is more than any number. So 0.4.0 followed each such result through views, joins, windows and unions, and put a collation or a conversion wherever it was compared.
Every place that it missed was a wrong answer: `lag`, `nullif`, `USING`, `EXCEPT`, `IS TRUE`. Each fix added a place, and the last ones refused queries that 0.3.0 had answered (N50).

## Options

| option | verdict |
| --- | --- |
| Drop all rewriting | A filter on a `TIMESTAMP` would silently miss rows that spell the time otherwise. Not tried |
| Go on following the text | It had not converged after twelve fixes |
| Give a `REAL`, and fail if that can't hold the result | Taken. A `DECIMAL` has at most 15 digits and is a `REAL` to SQL already |
| Also wrap each call in `CAST(... AS REAL)`, so that `> '50'` still compares as a number | Not taken. The affinity is lost in `coalesce` or `max`, so it would work only sometimes. A total is now just what `sum` is |

The terms are added as fractions, in `math/big`. A `REAL` term is read at 15 digits, so `0.1 * 3` counts as 0.3. The result is checked by reading it back.

We first meant to replace only `decimal_sum`. But the guard also followed `decimal_add`, `decimal_sub`, `decimal_mul` and `decimal`, which would have gone back to comparing as text. So they give a `REAL` too.
A `CHECK` keeps SQLite's own functions. A row that passed one under an earlier release must pass it on every laptop for good.

It costs two things. A total of more than 15 digits is now an error. And a total is no longer equal to a number in quotes.

## A `UNION ALL` of text and times

Its column takes the collation of the first `SELECT`, so the guard gives that the collation of the times. With `DISTINCT`, `GROUP BY` or an alias that the `SELECT` itself reads, that would change which rows it gives.
0.4.0 then left it out, and the column sorted as text (N46). It also left it out where it could not write a star out. Both are now refused, and the message gives a form that works.
A view that an earlier release stored is refused only when it is read, which `upgrades/old-view-that-is-now-refused-stops-the-survey` shows.
