# F25: a download that was reverted and put back undid a deletion

**Found by** the tester of import and export, a model. A submission that the office then deleted came back the next night.

**Cause.** Nothing lifted the mark that an import had been taken back.

**Fix.** A revert or a restore of the commit with that mark cancels it. See [the rule](../imports-in-doubt.md).

**Test.** `download-that-is-reverted-and-put-back-undoes-a-deletion.sh`.

**Cost.** The field 18 may now hold a commit's hash.
