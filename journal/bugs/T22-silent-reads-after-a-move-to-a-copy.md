# T22: after a move to a copy, readers were not told

Found by the tester of the core under faults, a model. A former home was known only by an identity unlike the home's, and a copy has the same one.

A closed host now also counts as a former home if it lacks the marker of a later naming. A mirror of the new home has that marker, so readers are refused too at an address that they knew as an earlier home's. The file `home/named-SUM` is no sign, since the new home gets it as well. A laptop with no remote for the home is told whatever its remote is called.

`pull-says-nothing-after-a-move-to-a-copy.sh` shows it. It costs one listing, on a closed host only.
