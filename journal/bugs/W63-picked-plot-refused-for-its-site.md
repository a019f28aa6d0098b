# W63: a plot that was picked was refused as meant for another site

**Found by** a tester of clients and connectors, a model. It was new with the first fix of W60.

**Cause.** The column `site` referred to a site, and with another column to a plot. The plot's title was compared with the site's.

**Fix.** A reference names the table, the column and the row that were seen, and is checked against those alone.

**Test.** `internal/ui/e2e/picked-plot-is-refused-for-its-site.test.js`.

**Cost.** None known.
