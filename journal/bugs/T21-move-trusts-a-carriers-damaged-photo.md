# T21

The known issues said: "A move to a carrier trusts that carrier's damaged photo."

[The account of T13](T13-damaged-photo-counts-as-saved.md) has its finder, cause, fix, test and cost.
