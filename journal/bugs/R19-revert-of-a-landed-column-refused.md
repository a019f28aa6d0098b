# R19: revert of a landed column was refused

It has one root with R10, and [that account](R10-revert-undid-half.md) covers both.
