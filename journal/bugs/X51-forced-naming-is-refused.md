# X51: a forced naming was refused

It has the finder, cause and fix of [X50](X50-move-to-a-fresh-copy.md). The tests are `forced-naming-of-the-first-address-is-refused` and `forced-naming-does-not-undo-ones-own-also`.
