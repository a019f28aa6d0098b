# M28: `revert` called a change undone while it stood

The tester of the fixes of holds, a model, found it. It came of the fix of M18. An earlier revert barred another even if it had changed nothing, had lost a review, had been undone by a restore, or had a twin that was reverted.

That fix refused on any earlier revert, with an exception for rejections. Each of these would have needed one more.

The rule now names the harm instead. An earlier revert bars another only if that would clash or change nothing, or if a plain edit has since made the same change again, as in M18. The search for rejections is deleted.

`revert-that-undid-nothing-bars-another`, `revert-that-lost-a-review-bars-another`, `restored-commit-cannot-be-reverted` and `second-laptops-revert-bars-another` in `testdata/faults/reviews` show it. A second revert reads the edits since the first, which was not timed.
