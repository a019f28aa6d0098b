# Keys, homes and names are not trusted unasked

Four bugs had one root: the program gave trust where it could not know. Each had been left open because its cure stops somebody. The cures are now taken, since a refusal with a way on is better than a leak.

| bug | what was given unasked | now | cost |
| --- | --- | --- | --- |
| [I24](bugs/I24-curator-made-herself-a-reader.md) | A curator who read nothing made a group's next key, or gave a private column's name to one of her own. | Only a reader or a spare makes a key. Only a reader renames, drops or retypes the column, by SQL, a revert or a restore. | After her revocation, private cells are refused until a curator who reads has synced. A column that nobody can read any more can't be dropped. |
| [T105](bugs/T104-revocation-that-lands-after-the-new-key.md) | Values were sealed to a key from before a revocation. | A key says how many revocations its maker knew, and nothing is sealed to an outdated one. | Keys of 0.6.0 have no count. So a survey that has revoked anything needs that sync after the upgrade. |
| [Cav48](bugs/Cav48-old-stick-is-called-home.md) | A laptop's only host of 0.2.0 became the home. | Somebody runs `remote home` once. | Until the curator has, the others' syncs are refused, even those that would only fetch. |
| [I26](bugs/I26-look-alike-and-false-names.md) | Proving names admitted every laptop that had synced under one name. | It admits only the curator's. | Those who only cloned wait until she admits them. Their work is saved. |

The count replaces a search of the history for the revocations that each key had missed, which took 57 lines and ran in every curator's sync.

## What the first patch got wrong

- It removed the field `ends_at_revocation`, which no code needed any more. But a group's row counts only if it can be written again as it is, so every key of 0.6.0 would have been passed over. The stored surveys of the Go tests didn't show that. It was found by reading, and `keys-of-0.6.0-open-their-cells-and-are-renewed` now runs that release.
- The count was outside the maker's signature.
- A group whose readers are no curators could never get another key, since adding a reader with a spare made none. The spare now signs it.
- Only SQL and imports were checked for a column's name. A revert of the commit that added the column freed it too, so each commit is now checked.

## What no rule can end

A curator defines the tables. With a changed program she can still put a column of her own group in a private one's place, since other laptops take a curator's definitions. With any program she can add a column and ask people to fill it. A curator can also admit a false name: the true Ben's laptop and an impostor's leave the same history.
