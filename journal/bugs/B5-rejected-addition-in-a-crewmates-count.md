# B5: a rejected addition landed inside a crewmate's count

- **Found by** the tester of the core under faults, a model, in storm 7006.
- **How it showed.** Ana's +3 and Ben's +500 waited on two branches. One curator rejected Ana's while another took Ben's, and the count was 513.
- **Cause.** Ben's next sync had both additions from a stick. It was joined with his own review, and so came to change the row that Ana's held. Nothing looked again, so her addition waited in two places.
- **Fix.** The lander joins until the work bears on no more reviews. The two additions then wait on one branch.
- **Test.** `rejected-addition-lands-with-a-crewmates-count`.
- **Cost.** One more look at the open reviews after each round of joins. It was not timed.
