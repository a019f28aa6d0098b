# R90: see R83

It has the same root as [R83](R83-work-on-a-rejected-new-row.md), which gives the account.
