# F122: a padded code lost its zeros

**Found by** the tester of the clients, a model. A cell that showed 007, and was stored as 7.0, came in as 7.

**Cause.** Only integers were padded, and only by formats of nothing but zeros.

**Fix.** Any whole number is padded. A format's language, colour, gaps and later sections are passed over. Dashes and spaces between its zeros were left out, so that such a cell would still fit an INTEGER. That was [F190](F190-code-lost-its-dash.md).

**Test.** `padded-code-saved-as-a-real-loses-its-zeros.sh`.

**Cost.** Codes that came in without zeros get them on the next import. Unpadded numbers that are stored as 7.0 still make a new column REAL, which loses nothing.
