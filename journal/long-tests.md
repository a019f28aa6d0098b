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

The stories of the merge and the scripts of the command line stay in the plain run, since they are what most changes break. A third of the stories' time goes to decompressing large cells.
CI does the same work as before, so it is no quicker for this.
