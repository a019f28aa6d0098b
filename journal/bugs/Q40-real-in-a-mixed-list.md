# Q40: a real in a list with a text was not found

A tester of the fixes, a model, found that [Q6's fix](Q6-written-value-is-not-found.md) acted only if all other operands were numbers. Quoted texts are now respelled with the column, and `real-in-a-mixed-list-is-not-found` passes, at no new cost.

That left ranges, subqueries and a `CHECK`, since two spellings have two places in the order.

**Fix.** Every comparison of a `TEXT` with a real that has two spellings fails, and says to write it in quotes. A new `CHECK` with such a number is refused, and a stored one keeps its answers.

**A wrong guess.** The first version judged by the number: below 0.0001, from 10^15 on, or over 15 digits. But SQLite wrote 17 digits for 1,115 of 11,655 random reals that passed, and those comparisons found no row. With 12 digits, 6 of 62,977 were left, such as 0.000999. So the function now compares SQLite's own text with the stored one.

**What that missed.** `mesh LIKE 0.00005` found no row, and nor did a join with a subquery's real, by `NATURAL`, `USING` or `ON`. For the same stored text, SQLite 3.40.1 finds none either. But after the same `INSERT` without quotes it finds the row, so these are refused too. A subquery's column is checked where it is made, since a function around it in the join would cost its index. A real from a view, a sorted `UNION` or a `VALUES` without names, or one given to a function such as `instr`, still has SQLite's spelling.

**Test.** `real-is-not-between-itself`, `real_texts.txt` and `TestARealThatIsWrittenToATextIsFoundOrRefused`.

**Cost.** An equality that used to find both spellings now fails too.
