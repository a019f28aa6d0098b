# The figures of 0.5.0

[The benchmarks](../docs/benchmarks.md) have the commands and the targets. This entry has the runs behind them, and what they can't show.

## How they ran

Each batch had a fresh virtual machine of 32 AMD EPYC cores. It was about half as quick as that of the earlier figures: `sqlite3` took 11.5 s for a GROUP BY that had taken 5.8.

Only the storms ran in turn. The rest would have taken hours that way, so three runs of each release ran side by side, each on cores of its own. They shared the disk and the memory's bandwidth, and a generator or another benchmark often ran on the other cores. The seasons' runs all have the survey of seed 701, so they show the machine's noise and not the data's.

7b87ae2c can't read format 5, so its seasons came from the generator of 200d7ce2, applied to that commit without the lines about births. The new lab drove both programs, except in `lab bench commands`, where each had its own. There the new `export` has `--plain`.

## The storm, at 7cb5e735

Each cell is p50 / p99 / maximum, in seconds. Every run was right, and held 15 rows. The survey of 250 million rows was timed beside the first four, on up to four cores.

| seed | build | saved | merged | up to date | the lander's CPU | machine busy |
| --- | --- | --- | --- | --- | --- | --- |
| 701 | new | 1.34 / 1.66 / 1.86 | 1.76 / 5.83 / 6.59 | 7.02 / 8.57 / 8.81 | 12.3 | 79% |
| 701 | 7b87ae2c | 1.52 / 2.12 / 2.28 | 15.1 / 22.3 / 22.6 | 16.2 / 23.0 / 23.5 | 96.3 | 62% |
| 702 | new | 1.35 / 1.92 / 1.96 | 1.76 / 6.52 / 6.90 | 6.94 / 8.43 / 8.61 | 11.5 | 71% |
| 702 | 7b87ae2c | 1.52 / 2.08 / 2.25 | 6.51 / 13.3 / 14.1 | 7.15 / 14.0 / 14.5 | 87.1 | 60% |
| 703 | new | 1.33 / 1.98 / 2.60 | 1.57 / 5.75 / 6.55 | 6.59 / 8.21 / 8.82 | 10.7 | 61% |
| 703 | 7b87ae2c | 1.52 / 2.01 / 2.09 | 5.51 / 13.0 / 13.4 | 6.91 / 13.5 / 14.0 | 84.9 | 58% |
| 704 | new | 1.33 / 1.75 / 1.79 | 1.60 / 5.83 / 6.31 | 6.76 / 8.52 / 8.98 | 11.2 | 65% |
| 705 | new | 1.34 / 1.78 / 1.84 | 1.78 / 6.28 / 6.97 | 6.64 / 8.24 / 8.43 | 11.2 | 63% |

The folders were in memory, so that 300 laptops would not queue for one disk. That leaves out each laptop's own waits for its disk, and no writes were counted.

A queue of 400 took 5.14, 5.51 and 5.16 s of CPU. The new lab can't fill a queue for 7b87ae2c.

## The small storm

This has 100 laptops that are 500 behind, on a disk. The builds ran in turn, and every run was right and held five rows. The last three columns are medians.

| seed | build | saved | merged | up to date | CPU | written, MB | requests |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 701 | d0fdf9c3 | 1.30 / 1.59 / 1.78 | 1.57 / 4.83 / 5.09 | 4.32 / 5.68 / 5.71 | 2.07 | 73 | 49 |
| 701 | 47c88003 | 1.36 / 2.00 / 2.04 | 1.76 / 4.94 / 5.04 | 4.56 / 5.59 / 5.69 | 2.64 | 73 | 49 |
| 701 | 62ddca3f | 1.32 / 1.71 / 1.80 | 1.79 / 4.41 / 4.60 | 4.01 / 4.92 / 5.06 | 2.43 | 73 | 59 |
| 702 | d0fdf9c3 | 1.31 / 1.52 / 1.67 | 1.74 / 4.62 / 4.75 | 4.58 / 5.76 / 6.02 | 2.30 | 73 | 47 |
| 702 | 47c88003 | 1.35 / 1.90 / 1.98 | 1.59 / 4.90 / 5.16 | 4.49 / 5.78 / 5.82 | 2.29 | 75 | 46 |
| 703 | d0fdf9c3 | 1.36 / 1.99 / 2.02 | 1.75 / 4.57 / 4.58 | 4.46 / 6.26 / 6.40 | 2.55 | 73 | 51 |
| 703 | 47c88003 | 1.34 / 1.57 / 1.73 | 1.68 / 4.83 / 4.84 | 4.64 / 5.46 / 5.56 | 2.51 | 74 | 49 |
| 703 | 62ddca3f | 1.31 / 1.70 / 1.81 | 1.69 / 3.97 / 4.02 | 4.00 / 4.67 / 4.78 | 2.16 | 72 | 59 |

The last commits left `saved` and `up to date` within the noise, but the p99 of `merged` is 0.1 to 0.3 s later on each seed. 62ddca3f is merged and up to date over half a second sooner at the p99, with more requests.

## One laptop

| each run, in order | new | 7b87ae2c |
| --- | --- | --- |
| alone on the field link: saved, s | 0.98, 0.93, 0.96 | 1.20, 1.49, 1.13 |
| up to date, s | 7.69, 7.74, 8.43 | 8.22, 7.81, 9.03 |
| a season's morning: CPU, s | 10.6, 10.5, 10.6 | 17.0, 17.0, 17.4 |
| written, MB | 397, 397, 400 | 858, 875, 929 |
| the most written, MB | 929, 929, 873 | 1,142, 1,287, 1,234 |
| the most memory, MB | 333, 291, 287 | 235, 269, 267 |
| an hour: CPU, s | 0.88, 0.90, 0.88 | 1.54, 1.42, 1.48 |
| its worst, s | 5.9, 6.3, 6.1 | 8.8, 7.0, 9.4 |
| the last scan of the counts, s | 11.2, 10.4, 11.3 | 9.75, 8.76, 8.97 |
| of their index, s | 9.39, 9.28, 10.4 | 8.14, 8.62, 7.47 |
| 10,000 behind: on the clock, s | 63.5, 62.8, 62.2 | 70.5, 70.5, 70.5 |
| memory, MB | 471, 478, 450 | 402, 378, 377 |
| merging the recode, 100 behind: CPU, s | 27.5, 28.7, 28.0 | not run |
| memory, MB | 248, 235, 262 | not run |

During the runs of 10,000 behind and of the recode, the machine's cores waited 607 s in all for their host's, within 331 s. So those times on the clock may be too long. The target of 45 s is for `up to date`, and the lab times the whole process.

Among 40 laptops that were 1,000 behind, the recode's merge needed 718 MB, and 7,073 rows were held. So its memory grows with what has landed since the curator's last sync.

At 250 million rows the six mornings took 5.9, 10.1, 12.2, 12.2, 10.7 and 19.4 s of CPU, and wrote 252 to 288 MB. 7b87ae2c was not run. The lab's small edit took 4.1 s there and 0.67 s at 25 to 42 million rows, so something in it grows with the survey. I did not trace that.

## Local commands, at d0fdf9c3

These are the ones that got over a fifth slower, and take over 40 ms.

| seconds | new | 7b87ae2c |
| --- | --- | --- |
| the survey's first push | 10.0, 9.7 | 7.2, 7.3, 7.1 |
| merging a million neighbours with as many | 5.6, 6.0 | 4.3, 3.5, 3.2 |
| a million rows: `hash` | 0.079, 0.086, 0.102 | 0.011, 0.012, 0.017 |
| resolving a tenth | 2.2, 2.3, 2.3 | 1.7, 1.8, 1.9 |
| `import --update` of no change | 0.73, 0.75, 0.77 | 0.54, 0.59, 0.62 |
| an import that guesses types | 0.71, 0.90, 0.97 | 0.69, 0.74, 0.82 |
| 100,000 rows of 40 columns: `hash` | 0.044, 0.046, 0.046 | 0.013, 0.014, 0.017 |
| `verify` | 0.078, 0.083, 0.088 | 0.060, 0.064, 0.067 |
| resolving a tenth | 0.54, 0.59, 0.69 | 0.44, 0.48, 0.49 |

## The run that stopped

One of three runs of `lab bench goals` ended at an import that refused a fresh export. Only the end of its message was kept. The likely cause is that a label names its table by 16 bits, and the import took the first table that had them. Two of 40 tables share them in 1.2% of surveys. Among 700 small tables, five were refused with the same question. The import now prefers the table that the file goes into, and none is.

## Wrong guesses

- That a year could be generated in 13 minutes, and then that it could in 15. My own time limits stopped it at 98,500 and at 94,000 syncs of 100,000. Only 7b87ae2c's was finished. Its clones took 208, 215 and 210 s of CPU, wrote 11.6 GB and left 6.0 GB.
  So a fifth of a year had to do. Its clones took 39.2, 40.1 and 38.9 s at 47c88003, and 43.7, 41.8 and 41.2 s at 7b87ae2c.
