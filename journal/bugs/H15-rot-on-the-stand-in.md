# H15: rot on the stand-in host

**Found by** the first pass of testing, a model. It has two cases, and the second is still open.

## A cluster's read deleted copies that could have mended each other

One piece of an object rotted on one node, and another piece on the other two. A read dropped each copy whole, and the object was gone.
A damaged copy now stays, and serves its sound pieces. It counts as missing until the repair has put a whole one in its place.
`hosts/reading-destroys-copies-that-could-mend-each-other` shows it. It costs nothing.

## `bucket serve` answers with rotten bytes (open)

Its files have no sums for their pieces, so a read checks nothing. A laptop finds the rot by its own checksums, but another S3 client gets wrong bytes with status 200.
`hosts/bucket-serve-answers-with-rotten-bytes` shows it.

The plain cure is to check the MD5, and answer 500. We did not build that, since it would be worse: a laptop takes a lasting 500 for an outage, so `remote recover` could neither
replace a rotten manifest nor save the sound parts of a pack. The client must first learn to tell such an answer from an outage.
