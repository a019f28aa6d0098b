# An import of large rows

## The problem

The sorter has a budget of 144 MB, yet a CSV file of 200 rows of 3 MB took 690 MB, and 80 rows of 15 MB took 1,300 MB. Every stage counted its work in pieces, and a piece holds at least one row.
So 16 parsers, their batches and ten of the sorter's ranges each grew to the largest row.

## What was tried

Each line adds to those above it. The figures are peak resident memory in single runs, on 32 busy cores.

| | 200 rows of 3 MB | 80 of 15 MB | 6 million small rows |
| --- | --- | --- | --- |
| before | 690 MB | 1,304 MB | 435 MB |
| one parser for long records, and the sorter counts a large entry by its bytes | 696 MB | | |
| a plain load holds no rows that have keys, and a range's share is rounded and not cut off | 470 MB | 558 MB | 440 MB |
| the collector lets the heap grow by 40%, and not by 100% | 315 MB | 372 MB | 323 and 348 MB |

I guessed that the parsers and the sorter were all of it. Mending them took the live heap while reading from 284 MB to 108 MB, and left the peak where it was.
A heap profile then showed 193 MB of added rows, held to tell whether a file was imported before. Only rows without a key are ever looked up there.

The eager collector cost the small rows 6% more CPU time: 7.6 s against 7.2 s.

I did not build a way for the other parsers to stop once one has met a long record. A file with one photo near its top would then be read on one core.

## What is left

An update that adds rows, or a load of rows without a key, may hold 192 MB of them, and as much again of the rows that it lacks. That is bounded too, but higher than these figures.
The page's imports run in its own process, with the usual collector.
