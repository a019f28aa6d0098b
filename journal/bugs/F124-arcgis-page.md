# F124: one page from ArcGIS replaced the whole table

**Found by** the tester of the clients, a model. `--replace --base now` deleted the rows of the later pages.

**Cause.** `hasMorePages` knew only the signs of OData and Kobo.

**Fix.** It reads `exceededTransferLimit` too, at the top or under `properties`. No real ArcGIS server was tried.

**Test.** `first-page-from-arcgis-deletes-the-rest.sh`.

**Cost.** None.
