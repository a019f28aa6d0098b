# A private column answers as its plain twin

A value is read, checked and compared by its column's plain type, and sealed last. An operation that would go by sealed text is refused.
`internal/laptop/readers/twins_test.go` runs each comparison and each copy on a plain column and on a private one, for eight types, and wants equal results. It fails on 0.5.0.

| question | options | taken |
| --- | --- | --- |
| How does `reveal` get its type? | A `COLLATE` on the call spreads to whatever contains it, which a column's doesn't. | A cast, and the collation at each comparison, as for `max(at)`. |
| How is a copy between types stopped? | A check in the SQL guard misses the page, files and parameters. Opening the cell works only for readers. | The cell names its type, and the one function that seals checks that. The type is public anyway. |
| Is that name signed? | A writer can seal any bytes, so it would prove nothing. | No. `reveal` checks the value's class again. |
