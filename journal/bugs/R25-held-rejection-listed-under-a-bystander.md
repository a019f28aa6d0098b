# R25: what a waiting rejection takes out was listed under a bystander

The first pass of testers, all models, found it in up to 23 of 528 runs. `trail_held` gave a row to the author of the branch's last commit, unless a plain commit on the branch had changed it. A rejection is a merge, and so never counted.

The listing now gives a rejection's author the rows of the work that it turns down, and a decision's author the rows that it settled. Definitions and views get their own authors too.

`testdata/faults/reviews/held-rejection-is-listed-under-a-bystander.sh` shows it. Only a branch with several authors is read for this, and that was not measured.
