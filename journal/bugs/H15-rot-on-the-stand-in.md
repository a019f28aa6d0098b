# H15: rot on the stand-in host

**Found by** the first pass of testing, a model. It has two cases.

## A cluster's read deleted copies that could have mended each other

One piece of an object rotted on one node, and another piece on the other two. A read dropped each copy whole, and the object was gone.
A damaged copy now stays, and serves its sound pieces. It counts as missing until the repair has put a whole one in its place.
`hosts/reading-destroys-copies-that-could-mend-each-other` shows it. It costs nothing.

## `bucket serve` answered with rotten bytes

A read checked nothing. A laptop finds rot by its own checksums, but another S3 client, such as a backup's, got wrong bytes with status 200.

The server now checks the whole object's MD5 before it answers any client but a laptop, and answers 500 if that fails. We first held back from this, since a laptop takes a lasting 500 for an outage, and `remote recover` could then neither replace a rotten manifest nor save the sound parts of a pack. So a laptop, which its `User-Agent` names, still gets the bytes as they are.

`hosts/bucket-serve-answers-with-rotten-bytes` shows it. For other clients each read, even of a range, first reads the whole object. A tester, a model, downloaded 200 MB in ranges of 8 MB in 21 s, against 2 s before, in one run on a busy machine.
