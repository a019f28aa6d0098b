# W50: retyping one refused value drops another row's (open)

**Found by** the tester of the page's last fixes, a model. It takes a trade of keys, after which W42's fix refuses the values of both rows. That fix stays, since the old bug stored a value in the wrong row. No fix was tried.

**Test.** `internal/ui/e2e/retyping-drops-another-rows-value.test.js`, which is expected to fail.
