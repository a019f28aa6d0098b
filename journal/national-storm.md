# The national storm

## The question

Ten thousand laptops in 200 regions start to sync within a minute. How long are their four waits, and which of the bucket's caps, the exchange's CPU or the laptops' round trips is the limit?

A busy shared machine gives counts and no waits. A sixth of the regions needs about 20 cores on average, so one quiet machine of 32 answers for the laptops. It can't answer for the exchange, whose one process must keep up with six times as many regions and rows. That needs the whole storm.

The first guess was wrong: one machine of 32 cores was full, since the typical laptop is in a large region. So the sixth ran on ten machines, and ran right. The whole storm needs about 190 cores in its minute, and so forty machines of 8, beside the host, the office and the full copies.
