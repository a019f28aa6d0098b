# Headroom

## What 250 million rows showed

Figures are in docs/benchmarks.md. Each is one run.

**One cell** is flat. On a table of 250 million rows (4.8 GB on the laptop, 3.6 GB on the host) the two syncs took 0.03 and 0.05 s of CPU, and
their waits were the link's round trips. The oracle passed.

**The first day** is linear: on 14 quiet cores the survey imported in 141 s, pushed in 80 s and was cloned and checked in 61 s. On a field link that
clone would take about 50 minutes, going by 367 MB at scale 1, so at this size new laptops need `clone --seed`.

**The morning** is still bound by the link: 13.1 s to be saved at 125 million rows, and 13.6 s at 250 million, with 9 and 10 s of CPU behind the
download. The 1,000 earlier syncs took about a third of a second each. The oracle passed at 125 million rows. The larger run reached our own time
limit while the oracle was at work, so its answers are unchecked. By estimate it needs 40 GB of disk, with the CSV files deleted after the import.

**Nothing failed, and memory is what gives way first.**

| | 25 million rows | 125 million | 250 million |
| --- | --- | --- | --- |
| the morning's sync | 129 MB (journal/storm.md) | 292 MB | 505 MB |
| the first push | 381 MB | | 943 MB |
| import of the largest table | 750 MB | | 893 MB |

These were not profiled. From the code, two things grow with the data. Pack indexes are mapped files of 44 bytes a chunk, which a command with many
lookups reads whole; they count as resident, though the system can take them back. And a push remembers the hash of every chunk that it has listed. So
the first push passes 1 GB a little beyond 250 million rows, and the morning at about 500 million. Neither is mended. The push could forget a table's
leaves once that table is sent, at the price of sending a leaf twice if two tables share it.
