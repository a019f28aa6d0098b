# U7: a junk workbook ran out of memory

**Found by** the tester who kept a real survey, a model. It had one tag with 45 million attributes.

**Cause.** A tag could take 100 MB, and the XML reader keeps each attribute in many times its size.

**Fix.** One tag or text of a sheet may take 4 MB. A cell holds 32,767 characters.

**Test.** `season/workbook-with-huge-tag-runs-out-of-memory`.

**Cost.** None.
