# Reading a store that is not in memory

## Problem

[Patched leaves](cheap-cleanup.md) had made queries 17 to 30% slower than at 7b87ae2c, where a fifth is allowed. Reading chunks was also a third of a morning's sync.
We had blamed the number of system calls. A profile of the kernel showed that waiting for the disk cost more: about 19% of a morning went on requests and on switching tasks, and 12% on reads from the cache.
A laptop that has just been opened has nothing cached, and a patched leaf then took three requests: for its entry, its patch and its base.

## Regions

A pack is now thought of in regions of 256 KB. Once a region has had eight reads, or the one before it has, its next slow read brings all of it into the system's cache. The program keeps none of those bytes, and does nothing extra while its reads are quick.
On Linux, opening a pack also asks for its directory, so that all packs' directories come side by side.

These ran in turn after 12 mornings at 25 million rows, on one core of a busy machine. Each cell has two runs' CPU seconds, and what the first read from the disk.

| a region is read | one species, cold | then 20 species |
| --- | --- | --- |
| never | 0.50, 0.55; 127 MB | 3.3, 3.7; 338 MB |
| after eight reads | 0.47, 0.58; 189 MB | 2.2, 2.5; 570 MB |
| **the same, and directories are asked for** | 0.39, 0.53; 118 MB | 2.0, 2.7; 576 MB |

Our first rule read a region at its third slow read, or at its first if the one before had been read. One region then set off the next, and the query of one species read 279 MB, which a cheap disk would feel.
Regions of 128 KB and 512 KB were no quicker. Those of 1 MB saved the large query a sixth more, but the small one read 393 MB.
Asking Linux for the region with `fadvise` was within the noise of reading it, so all systems share the plain read.

These machines read up to 8 MB ahead by themselves, where Linux usually reads 128 KB. Nothing was timed on a real laptop, or on Windows or macOS.

## Against the limit

These are median CPU seconds, in turn with 7b87ae2c, each program on the folder that its own mornings had left. They include [lifetimes](pack-lifetimes.md).

| 7b87ae2c; now | 25 million rows, 12 mornings, 5 runs | 3 million rows, 14 mornings, 7 runs |
| --- | --- | --- |
| one species, cold | 0.62; 0.42 | 0.18; 0.17 |
| then an edit | 0.69; 0.64 | 0.11; 0.11 |
| then 20 species by index | 2.68; 2.12 | 0.72; 0.67 |
| the same again, from the cache | 0.90; 0.82 | 0.44; 0.51 |
| a scan of the counts, cold; 5 runs | | 0.86; 0.97 |
| the same, from the cache | | 0.80; 0.96 |
| a scan of their index, from the cache | | 0.73; 0.84 |

So queries that wait for the disk are within the limit, and a scan from the cache is just on it. The price is in bytes: at 25 million rows the query of 20 species reads 498 MB in place of 259.
Scans were not run in turn at that size.
