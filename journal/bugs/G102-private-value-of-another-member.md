# G102: a repeat's row got another person's private value

The tester of the guards, a model, found it. It is the same bug as [F11](F11-private-value-of-another-member.md), which has the account.
