# Where the time goes

## The question

The storm of 300 has only been run at a fiftieth of its size, on a machine that was nearly full. At 25 million rows, how long does it take beside the limit, where does that time go, and why are the last laptops last?

One machine can't tell. A morning at that size needs 5 to 7 s of CPU and writes 200 MB, and five start each second, so about 35 cores and 1 GB/s are busy on average, and twice that at times. Twenty machines of 8 cores give each laptop about its own two.
