# T101: two additions of 0.5.0 to a decimal count once (open)

A tester of the fixes, a model, found it. [A patch](../old-additions-to-a-decimal.patch) mends its script. No tester has tried that, so it is not applied.
