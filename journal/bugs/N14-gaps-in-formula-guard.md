# N14: the guard against formulas had two gaps

**Found by** the tester of clients and connectors, a model. `wet;=6*7;` ran where fields are divided at semicolons, and `+ve` came back as `#NAME?`.

**Cause.** The guard looked only at a cell's start, and let a sign and a word pass.

**Fix.** A formula after any separator or line end gets an apostrophe, and so does a text that starts with a sign and a letter. A spreadsheet's error in place of a text that starts with a sign is no edit.

**Test.** `clients/formula-after-semicolon-runs`, `clients/signed-text-comes-back-as-error` and `TestEveryFormulaInATextIsGuarded`. Excel was not run.

**Cost.** A program that reads an export sees more apostrophes, unless it was written with `--verbatim`.
