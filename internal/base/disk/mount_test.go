package disk

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyMountsWhoseLocksReachEverybodyAreTrusted(t *testing.T) {
	for line, want := range map[string]string{
		"btrfs rw":                    "",
		"overlay rw":                  "",
		"nfs4 rw,local_lock=none":     "",
		"nfs rw,local_lock=flock":     "",
		"cifs rw,vers=3.1.1":          "",
		"nfs rw,nolock":               "nfs with nolock",
		"nfs4 rw,local_lock=posix":    "nfs4 with local_lock=posix",
		"cifs rw,nobrl":               "cifs with nobrl",
		"fuse.sshfs rw":               "fuse.sshfs",
		"fuse.rclone rw":              "fuse.rclone",
		"fuse.gvfsd-fuse rw":          "fuse.gvfsd-fuse",
		"9p rw":                       "9p",
		"a-kind-of-the-future rw,foo": "a-kind-of-the-future",
	} {
		kind, options, _ := strings.Cut(line, " ")
		if got := (mount{kind: kind, options: strings.Split(options, ",")}).doubt(); got != want {
			t.Errorf("%s: got %q, want %q", line, got, want)
		}
	}
}

func TestAFolderOfThisMachineIsShareableBeforeItExists(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "rivers", "host")
	if m, err := mountOf(nearestFolder(dir)); err != nil || m.doubt() != "" {
		t.Errorf("got %+v, %v", m, err)
	}
}
