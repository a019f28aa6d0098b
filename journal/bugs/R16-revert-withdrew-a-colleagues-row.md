# R16: revert withdrew a colleague's row

It has one root with R10, and [that account](R10-revert-undid-half.md) covers both.
