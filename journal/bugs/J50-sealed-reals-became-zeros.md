# J50: R and GDAL wrote 0 over sealed numbers

**Found by** a tester of the fixes, a model. A non-reader corrected the first private latitude in a linked `.sqlite` file. An edit of another column in R then set all the others to 0.

**Cause.** The fix of G105 gave the column no type, in linked files and in exports. Both programs then take its type from the first cell.

**Fix.** That part is undone, so the column is `TEXT` again. G105 stays mended as it is in a GeoPackage, by a conflict row.

**Test.** `data-frame-turns-sealed-reals-into-zeros` and `gdal-turns-a-sealed-real-into-zero`.

**Cost.** A private number of 13 to 15 digits is asked about in a `.sqlite` file too, and what is left of G105 holds there too.
