# S38: a half that a spreadsheet rounded up counted as an edit

**Found by** the second tester of clients and connectors, a model. 52.209765575 came back as 52.20976558.

**Cause.** The check rounded the binary value, which lies just below the half.

**Fix.** It tries the value tipped away from zero too.

**Test.** `sheets/half-at-tenth-digit-is-an-edit`.

**Cost.** Not measured.
