# T41: a restore at a new address left a wrong time settled

[The account of T40](T40-recovery-that-saw-no-loss.md) has its finder, cause, fix, test and cost.
