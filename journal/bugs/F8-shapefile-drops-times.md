# F8: a shapefile dropped every time of day

**Found by** the tester of import and export, a model. The layer came back as a GeoPackage, and every timestamp was set to midnight.

**Cause.** The check for a shortened column ran only on delimited text.

**Fix.** It runs on workbooks, Parquet and SQLite too. A single time is asked about in any format. See [the rule](../export-forms.md).

**Test.** `shapefile-drops-every-time-of-day.sh`.

**Cost.** A script that rounds a whole column of such an export takes `--verbatim`.
