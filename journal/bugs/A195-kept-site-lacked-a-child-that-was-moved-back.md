# A195: a kept site lacked a child that was moved back

It has the cause and the fix of [A194](A194-kept-site-lacked-a-moved-child.md).
