# R12: a rule's hold took a colleague's later work along

It has one root with R22, and [that account](R22-review-asked-about-rows-never-held.md) covers both.
