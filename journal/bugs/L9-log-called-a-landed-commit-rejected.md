# L9: `log` called a landed commit rejected

The first pass of testers, all models, found it. Two of Ben's commits wrote different cells of one row, and one cell lost a clash. `log` marked both commits as turned down.

It compared a commit with the lost places by row. It now compares the cells that the commit wrote. `testdata/faults/laptop/log-calls-landed-commit-rejected.sh` shows it, and the cost was not measured.

The other half of L9, a large sync that waited under the lander's name, came of merging large syncs apart. It belongs with K3.
