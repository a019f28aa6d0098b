"""Double the counts at the weir: python3 recount.py DATABASE [COMMIT]"""

import sys

import frames

db = sys.argv[1]
base = sys.argv[2] if len(sys.argv) > 2 else frames.head(db)

counts = frames.read(db, "SELECT * FROM counts", at=base)
counts.loc[counts.site == "weir", "individuals"] *= 2
print(frames.write(db, "counts", counts, base)["changed"], "rows changed")
frames.run(db, "commit", "-m", "Only half of each weir sample was sorted")
