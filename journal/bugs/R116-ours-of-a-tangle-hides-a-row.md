# R116: a tangle's `ours` hid a row that it kept

Ann renumbered the sites by a rebuild, so her ford was born under key 2, as the old mill had been. An answer to one tangle brought the old mill back. Another tangle's `ours` didn't show it, though taking `ours` kept it.

Rows from before format 5 can share an ID, so a tangle doesn't look for a row that a side lacks if that side has its twin. That test compared only first keys, and took the new ford for the mill's twin. It now compares whole IDs.
The check of what an answer gives had the same gap, and is stricter for it.
