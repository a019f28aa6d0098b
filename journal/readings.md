# Headings and cells with two readings

An hour with public reports about the downloads of ODK, KoboToolbox and ArcGIS found wrong values that all had one cause: the importer bent a heading or a cell until it fitted.

| file | what 0.4.0 did | now |
| --- | --- | --- |
| Kobo's `_id`, for a table with `id` | Dropped all punctuation, and overwrote other rows | Marks between words are alike, and those at the ends count |
| The codes `101 205` | Stored 101205 | Asks |
| `# tag,species` | Took it for a comment, and lost the first row | Asks, if it is just above the header and as wide |
| A row of HXL hashtags | Stored it | Asks |
| `{6F1C…}` for `6f1c…` | Doubled every row | Asks |
| `{"value": […]}` | Stored one row | Reads the rows |

## Headings

Comparing headings character by character would be the plainest rule, but `Depth (m)` is then not `depth_m`, which is what people call that column. So a run of marks between words counts as one, and closing brackets and R's last point are dropped. `SiteID` no longer names `site_id`, since the same rule made `q11` name `q1_1`.

## Lists

We thought of letting `--decimal` settle spaces too. But a feed remembers its flags, and one that was told of decimal commas would then join codes for ever. So spaces have a flag of their own. The narrow spaces that spreadsheets write need none.
With commas, only groups that are all three digits long and start with no zero are asked about. `1,234` and `120,000` are far more often counts than lists, and are read as before, once something else in the file has shown the decimal mark. That is a likelihood and no proof.

## GUIDs

The search for keys that look alike leaps through the table by their plain form, and a brace or a capital defeats it. Guessing the type `UUID` would change the stored text. So the first 10,000 new keys are looked up in five other spellings.

## Wrapped JSON

A line of JSON Lines may have a member `results` too. So only a file that is one object is unwrapped, and never one that is named `.jsonl`. If the member has no name that a known server uses, the import asks.
