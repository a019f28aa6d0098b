# H10: two kinds of damaged manifest could not be recovered

- **Found by** the first pass of testing, a model.
- **How it showed.** An empty manifest on a bucket, or a bad bit in its format's number, stopped everybody.
- **Cause.** A host gives no version with a range of an empty file. The format was read before the checksum.
- **Fix.** An empty manifest is read again whole. The checksum comes first, so later formats must keep it.
- **Tests.** `empty-manifest-cannot-be-recovered` and `flipped-format-bit-cannot-be-recovered`.
- **Cost.** None.
