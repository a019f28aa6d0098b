# Q18: a long number in a text was rounded in silence

**Found by** the tester of the operator's tools, a model.

**How it showed.** `ALTER COLUMN tag TYPE REAL` made two tags of 18 digits one value, and an `INTEGER` took `'4503599627370497.3'`.

**Cause.** Texts were read as floats first, and only integers were checked for lost digits.

**Fix.** `Env.Fit`, through which statements, answers and changes of type go, refuses both. I first meant to change `Coerce`, but a history that has such a conversion could then not be rebuilt.

**Test.** `long-number-as-text-is-rounded-in-silence` and `TestATextThatWouldBeStoredAsAnotherValueIsRefused`.

**Cost.** A number of over 15 characters is read twice.
