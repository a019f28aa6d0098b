# H39: a replaced node was later called a stranger

The tester of the nodes' and the laptop's fixes, a model, found it. It has the root of [H38](H38-identity-stays-with-the-last-node.md), which has the account.
