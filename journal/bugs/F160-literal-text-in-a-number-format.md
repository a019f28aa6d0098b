# F160: literal text in a number format was read as digits

The tester of the file readers, a model, found that 110 under `0\.00` came in as 110.00. The fix of F122 stripped the marks around literal text. They now stay, at no cost. The test is `literal-point-in-a-format-makes-1-10-into-110`.
