# A80: turning down a new key dropped an addition that was made under it

It has the cause, the fix and the tests of [A53](A53-refused-key-dropped-an-addition.md).
