# R91: see R79

It has the same root as [R79](R79-cascade-of-a-reassigned-child.md), which gives the account.
