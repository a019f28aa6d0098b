# A105: additions under a parent that two people had entered could not be added up

- **Found by** the tester of kept rows, a model.
- **How it showed.** Ann and Bob entered the same sample, and Cy deleted its site. Taking Ann's held addition brought the sample back. Bob's held additions then became a tangle, which `add` refused.
- **Cause.** The sample came back with only Ann's birth, since she had not heard of Bob's. To the next merge it seemed that somebody had parted the two.
- **Fix.** A kept row also gets the births that the deleted one had gained since their base. If the keeper has changed its births, as `both` does, they stay as they are.
- **Test.** `additions-under-a-twin-parent-cannot-be-added-up`.
- **Cost.** None that was measured.
