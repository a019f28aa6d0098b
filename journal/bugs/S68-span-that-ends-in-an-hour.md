# S68: an import stored the span `10:30-11` as 21:30

**Found by** the tester of clients and connectors, a model. 0.3.0 does the same.

**Cause.** The import's rule for a span needed two colons. The page's had been widened for [W38](W38-span-stored-as-moment.md), and the import's had not.

**Fix.** Both use the page's rule, as SQL does since [S67](S67-change-of-type-makes-a-span-a-moment.md).

**Test.** `sheets/span-that-ends-in-an-hour-is-imported-as-a-moment`.

**Cost.** A true offset of that form needs seconds before it, or a `T`, but see [S76](S76-offset-is-refused-at-night.md). The time was not measured.
