# S52: the rounding of small reals by R's `stream_out` was taken for edits

**Found by** the third tester of clients and connectors, a model. It came with the fixes of S37, S40 and S41, and was never released. 7.539678e-9 became 7.53968e-9.

**Cause.** In a file that had kept five decimals, only a rounding to five decimals was forgiven. jsonlite gives a real below 1e-5 six digits.

**Fix.** That rounding is forgiven too.

**Test.** `sheets/stream-out-rounds-small-reals`.

**Cost.** Not measured.
