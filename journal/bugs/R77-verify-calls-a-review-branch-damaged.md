# R77: `verify --remote` called a review branch damaged after plain use

**Found by** the tester of the fixes of the guards, a model. It said that a review branch left a commit behind, and no repair mended that.

It is [R74](R74-hold-takes-an-ended-branchs-name.md) on the real program, which has the cause, the fix and the test.
