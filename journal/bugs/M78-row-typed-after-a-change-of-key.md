# M78: a typed row took an edit after its key's type had changed

**Found by** the second tester of the fixes of refills and holds, a model. 0.3.0 has it too.

**How it showed.** One commit deleted the weir, made the key a text, typed the spring in under the weir's key, and brought the weir back by a query. A colleague's note about the weir landed on the spring.

**The cause.** The list of vacated keys had each key as it was spelled at that moment, and an `INSERT` listed nothing once the key's type differed from the committed one.

**The fix.** The list has each key as the last commit spells it, and a refill converts that to the present type. See [M61](M61-typed-row-beside-a-refill.md).

**Test.** `merges/row-typed-after-a-change-of-key-type-takes-an-edit-beside-a-refill`. `merges/row-entered-in-other-ways-takes-an-edit-beside-a-refill` changes the type afterwards, there and back, and in an undone commit.

**The cost.** A key is converted for each row that is typed in while its type differs. Time was not measured.
