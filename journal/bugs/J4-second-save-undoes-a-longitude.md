# J4: saving a frame again undid a corrected longitude

**Found by** the tester of linked files, a model.

**How it showed.** A sync had moved the point to match, and the frame's old point then counted as a move.

**Cause.** The refresh wrote that half of the place, and noted no spot.

**Fix.** It notes which half it wrote, and a later move by that half is asked about. A spot on the two columns would have asked about every second move of a point in QGIS.

**Test.** `second-save-of-a-frame-undoes-a-longitude`.

**Cost.** Somebody who moves one site by both halves in turn is asked, until `link --reloaded`.
