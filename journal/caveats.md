# The 70 caveats of the manual of 0.5.0

The reader of the manual, a model, went through each caveat at b989376a. The numbers are those of the list of promises that was drawn up for edda767b.

| what became of it | how that was shown | caveats |
| --- | --- | --- |
| Its bug is gone. | A fault script passes. | 1, 4, 6, 8, 9, 11, 14, 18, 23, 25, 28, 29, 30, 32, 35, 38, 50, 62, 67 |
| | It was tried by hand. | 12 |
| | It was only read. | 17, 66 |
| It is intended, or a stated limit. | It was tried by hand. | 3, 26, 33, 34, 64, 65 |
| | It was only read. | 10, 13, 19, 20, 22, 24, 36, 40, 42 to 47, 49, 51 to 56, 58, 60, 61, 63, 68 to 70 |
| It is a known issue. | It has an expected failure. | 2, 5 (I15), 7, 15 (I26), 27, 31 (I3), 37 (I9), 39 (J66), 48, 57, 59 (I24) |

Two of the mended ones leave a remainder, which the manual states. A `DROP` and a `CREATE` in one commit still take a late row (11). An overtyped row with a new key and one of three cells changed takes the old row's children (30).

Three caveats fit none of those rows.

- **16.** By reading, `verify --merges` can miss a breach that arrived beside a hold, a review or a curator's change. G17's expected failure covers only `most-rows`.
- **21.** One try did not show it.
- **41.** A part can keep rows that no longer meet its condition, and now counts them. The promise about parts allows that.

## The guides

The console blocks of all guides run as tests. The same reader followed these by hand: a backup and its four restores, a stolen laptop, R, pandas, the nightly feed without its download, the camp's server, and an upgrade from 0.5.0. Nobody followed the steps in QGIS, the policies for AWS, or an upgrade from 0.2.0 by hand, and the try of the dashboard ended before its first fetch.

That found three false sentences and eight places where two pages disagreed. c366086e corrects the pages.
