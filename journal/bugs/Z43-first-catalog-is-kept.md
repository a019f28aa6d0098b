# Z43: after `gc`, a renamed column of a point stopped the refresh

**Found by** the developer of [T100's fix](T100-first-catalog-taken-by-gc.md), a model, as what that left.

**Cause.** The file names its point's columns as its first catalog did, and `gc` took that with the undone commit.

**Fix.** The link's record keeps that catalog. Taking a later one for the first was dropped, since a point whose column had been renamed before it would be left out in silence.

**Test.** `gc-and-a-renamed-point-column-stop-the-refresh`.

**Cost.** One catalog for each link. A file whose first catalog 0.5.0 has already collected still stops with an error at such a renaming, and must be made again.
