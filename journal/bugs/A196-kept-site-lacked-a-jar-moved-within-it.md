# A196: a kept site lacked a jar that was moved within it

It has the cause and the fix of [A194](A194-kept-site-lacked-a-moved-child.md).
