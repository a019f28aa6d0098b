# V9

The known issues said: "The card of a linked file's clash has the wrong base and sides."

[The account of V22](V22-unknown-base-was-shown-as-empty.md) has its finder, cause, fix, test and cost.
