# N38: a word that was worked out still equalled 0 beside a total

**Found by** the tester of the fixes of the page, files and SQL, a model. The fix of N36 knew only words in quotes and text columns.

[N37](N37-total-or-word-compared-as-text.md) has the fix and its cost. The test is `clients/made-words-beside-totals-equal-zero`.
