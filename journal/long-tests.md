# A plain `go test` leaves the long sweeps to CI

`go test ./...` had grown to a quarter of an hour of CPU, so people ran it rarely. Each package's tests were run alone at 7b87ae2c, on a busy machine of 32 cores with `GOMAXPROCS=4`: 654 s of user time and 273 s of system time, without compiling.

| package | CPU | most of it |
| --- | --- | --- |
| `data/merge` | 148 s | the stories, and fourteen random sweeps |
| `lab/model/play` | 112 s | 576 stories that once failed, and every small story |
| `remote` | 103 s | pushers beside a storm, 39 s |
| the root | 75 s | answers with and without the index, 24 s |
| `cmd/lab` | 70 s | fleets of the real program |
| `cli` | 69 s | the scripts |
| `lab/sim` | 53 s | 100 seeds of the simulation |

| option | result |
| --- | --- |
| Collect garbage less often | The merge's stories went from 60 s to 49 s with `GOGC=400`. That is too little, and tests of memory must not inherit it. |
| Use `-short` | Not tried. The race detector and Wine already run with it, and would have lost the sweeps that they have. A plain `go test` would stay slow. |
| A build tag | Not tried. Tests would have to move to files of their own, and `go vet` would skip them. |
| A variable, `TABLETRAIL_LONG` | Taken. `.ci/lib.sh` sets it for every step, and `.ci/tests` fails on any skip, so nothing can be left out unseen. |

The stories of the merge and the scripts of the command line stay in the plain run, since they are what most changes break.
CI does the same work as before, so it is no quicker for this.

## It grew again

With the tests of format 5, a plain run took 642 s of CPU. That is the sum over the packages, with `GOMAXPROCS=2`, at a load of about 90. The changes below brought it to 373 s at a like load. A few more tests were sampled after that run.

| what | before | change |
| --- | --- | --- |
| Four of the merge's 504 stories, whose rows have 16 MB | two thirds of the stories' 70 s | They are in `testdata/long`. |
| Large tables of cases | up to 12 s each | `long.Sample` runs about a fifth, chosen by name. |
| Other tests of over a second | up to 8 s each | Most have fewer seeds, or `long.Only`. |

One test counts what its seeds have covered, and failed with fewer, so it keeps them all.

Under the race detector those four stories take up to 550 s each. They held up the rest of `data/merge`, which took 1,160 s and ended last in CI. So `.ci/race` starts them first, in a process of their own.
