# A private column and a view stopped every late sync after a change of unit

- **Found by** a model that played ordinary work on 0.6.0.
- **How it showed.** The office replaced a column. A colleague's sync then waited whole and unmerged, and its review failed with `near "office": syntax error`.
- **Cause.** A merge that changes definitions checks the views in an empty SQLite database. That declared each column by its type, and SQLite takes only numbers between a type's brackets.
- **Fix.** It declares a private column by the type of its values.
- **Test.** `private-column-and-view-stop-a-late-sync`.
- **Cost.** None.
