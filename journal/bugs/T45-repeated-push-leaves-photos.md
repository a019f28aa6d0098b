# T45: a repeated push left a stick's photos behind

[The account of T44](T44-repeated-push-asks-no-gate.md) has its finder, cause, fix, test and cost.
