# Q16

The known issues said: "A tag that is pushed to a stick never goes home."

[The account of T16](T16-tags-stay-on-a-carrier.md) has its finder, cause, fix, test and cost.
