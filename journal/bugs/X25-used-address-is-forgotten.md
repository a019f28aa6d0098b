# X25

The known issues said: "An address that a laptop has used is refused once it has used another."

The tester of the core under faults, a model, found it. A remote remembered only the last endpoint that a variable had given. It is mended by the rule of [X19](X19-invited-laptop-saves-on-a-mirror.md), which keeps a word for each address that was used, at no further cost. The test is `address-that-a-laptop-has-used-is-forgotten`.
