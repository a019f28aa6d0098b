# Y36: a type that the curator brought back lost landed zeros

- **Found by** the tester of short stories of field work, a model.
- **How it showed.** Ben's ring `003` landed, and the column became an `INTEGER`. Taking Ana's `001a` brought `TEXT` back, but his ring stayed `3`.
- **Cause.** Spellings were read only from the side that was taken, which had not heard of his row.
- **Fix.** They are also read from the version just before each side changed the type. One that differs from the base's comes first.
- **Tests.** `kept-text-type-loses-landed-zeros`, and `copies.story`.
- **Cost.** Such an answer builds that version, and looks each row up in it and in the base.
