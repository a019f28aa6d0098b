# G133: a moved question leaked if its column had another name

**Found by** the tester of the clients, a model. After `--column q7=phone`, `contact-q7` came in the clear with no question.

**Cause.** New headings were compared with the names in the options, and not with the headings.

**Fix.** They are compared with every heading that has fed a private column.

**Test.** `moved-question-leaks-if-its-column-has-another-name.sh`.

**Cost.** None.
