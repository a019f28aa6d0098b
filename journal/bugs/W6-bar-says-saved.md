# W6: the bar called work safe that only this laptop had

**Found by** a tester of the page, a model. It did so after a restored host was checked, after a stick was forgotten, after a change of address, and while a row was half typed.

**Cause.** The page trusted its last sync's report for as long as the head stayed. A new address was checked for the survey's identity alone. The bar didn't ask the grid or the form.

**Fix.** The report counts only until anything more is learnt of the remotes. It is still needed until then, since a slow link may say "saved" long before the laptop has caught up. A change of address fetches, which notes a copy that lacks what the laptop saw. Half-typed work shows as "Not committed".

**Test.** In `internal/ui/e2e/truth.test.js`, the first four tests.

**Cost.** A change of address now downloads what is new there.
