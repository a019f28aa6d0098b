# A41: an addition was held after its row had been kept

This has one cause with [A40](A40-kept-site-loses-counts.md), whose account covers both.
