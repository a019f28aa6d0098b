# A laptop that knows of a private column commits nothing plain in it

Every commit passes `requireNothingBared`, whether SQL, the page, an import, a linked file or a merge made it. That compares the working set's columns with those of the laptop's own `main`, of each host's `main`, and of each review branch.

| a column that is plain here is private there, and | the commit |
| --- | --- |
| this branch has never had the sealing | may have no new value in it |
| this branch has had it, and the home still has it | is refused, unless a revert undid the sealing |

`TestAPlantedSecretReachesNoHost` plants a secret after four stories, by five statements, and searches every chunk of a clone. It fails on 0.5.0.

| option | verdict |
| --- | --- |
| A list of private names in `trail_rules` | It would wait with the sealing, and is one more thing to keep in step with renames. |
| Seal such values, and leave the column plain | It works only for text. If the sealing is turned down, the cells stay unreadable. |
| Have the sealing win its clash | A lander has no say in which side waits, and older branches would still be open. |
| Refuse at each write | There are five ways to write, and one to commit. |
