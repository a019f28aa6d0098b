# S14: a parent's key could not be corrected in a file

**Found by** the first pass of testing, a model. The manual said that it could, and the import failed on the foreign key with no remedy.

**Cause.** An import carries out no foreign key's action.

**Fix.** The refusal says to change the key with SQL, and so does the manual. That a file's new key is a correction is a guess, which children must not follow.

**Test.** `sheets/parents-key-cant-be-corrected-in-a-file`.

**Cost.** None.
