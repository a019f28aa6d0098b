#!/usr/bin/env bash
# X21. A file server's clock is two days behind, so Ben's sync takes the files of Ana's swap for litter. Her swap falls between two of his removals.
# Right: the host keeps its manifest, and all counts. CONTROL=1: the clock is right. Like NTFS, the share lists names in order.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
mkdir mocks; python3 - "$FAULTS/lib/share.py" "$(pick 172800 0)" >mocks/share.py <<'END' || broke "share.py has changed"
import sys
start, end = open(sys.argv[1]).read().split("fusepy.FUSE(Share()")
print(start + f'''
class Skewed(Share):
    """While MOUNT.slow exists, taking the lock waits, and so does removing a staged folder."""
    def wait(self):
        while os.path.exists(mount + ".slow"):
            open(mount + ".caught", "w").close()
            time.sleep(0.02)
    def getattr(self, *args):
        facts = super().getattr(*args)
        return facts | dict(st_mtime=facts["st_mtime"] - {sys.argv[2]} * 10**9)
    def readdir(self, *args): return sorted(super().readdir(*args))
    def rename(self, old, new):
        if new.endswith("/lock"): self.wait()
        super().rename(old, new)
    def unlink(self, path):
        os.unlink(path)
        if "/part-" in path and path.endswith(".new"): self.wait()
fusepy.FUSE(Skewed()''' + end)
END
MOCKS=$W/mocks; mount_share plain nas x; mount_share plain nas y; mount_share plain nas z; mkdir nas/rivers
must "$T" init office; must on office remote add origin "$W/x/rivers"; save office "$COUNTS"
must "$T" clone "$W/y/rivers" ana; must also ana; must "$T" clone "$W/z/rivers" ben; must also ben
save office "INSERT INTO counts VALUES (0, 5)"; must on office tag report; must on office push origin report; rm -rf office
edit ana "INSERT INTO counts VALUES (1, 10)"; edit ben "INSERT INTO counts VALUES (2, 20)"
touch y.slow z.slow
begin ana sync; ana=$pid; within 20 test -e y.caught || broke "Ana didn't come to the lock"
begin ben sync; ben=$pid; within 20 test -e z.caught || broke "Ben didn't come to the lock"
rm y.slow; wait $ana; rm z.slow; wait $ben; cat ana.said ben.said
[ -n "$(find nas/rivers -name 'manifest*')" ] || wrong "the host has no manifest"
quiet ana sync; quiet ben sync; must "$T" clone "$W/nas/rivers" check
want "the counts in a new clone" "$(ask check "SELECT n FROM counts ORDER BY id")" "5 10 20"
