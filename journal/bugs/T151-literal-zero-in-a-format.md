# T151: a format's literal zero was lost

**Found by** the tester of the operator's tools, a model. 712345678 under `\0000000000` came into a `TEXT` without the zero that it showed.

**Cause.** Before the fix of F160, the marks around literal text were stripped, so that zero passed for padding by chance. Since then the format matched nothing.

**Fix.** Literal zeros before a number's digits are a prefix, and a `TEXT` gets what is shown. Stripping the marks again would be wrong for a number that fills its places: 12345 under `\0000` shows 012345.

**Test.** `literal-zero-in-a-format-is-lost` and `TestACodeIsReadAsItIsShown`.

**Cost.** A `TEXT` that came in without its zero gains it if its workbook is imported again, and in a key that is another row. A column whose type was guessed asks, as it does about 007.

[A refusal of every format with text of its own](../rewritten-columns.md#lost-digits) replaced this fix for a while. It stopped ordinary lists of phone numbers, so first zeros are read again. A `#` after a `0` is padding too, as in `0#" "##" "##" "##" "##`, which had lost its zero.
