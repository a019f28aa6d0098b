//go:build unix

package folder

import (
	"os"
	"path/filepath"
	"testing"

	"tabletrail/internal/bucket"
)

func TestLinksAreNeverFollowed(t *testing.T) {
	stick, outside := t.TempDir(), t.TempDir()
	b := opened(t, stick, Options{})
	check(t, b.Put(t.Context(), "files/1", nil), nil)
	check(t, os.WriteFile(filepath.Join(outside, "thesis"), []byte("mine"), 0o666), nil)
	check(t, os.Symlink(outside, filepath.Join(stick, "files", "more")), nil)

	_, getErr := b.Get(t.Context(), "files/more/thesis", bucket.GetOptions{})
	_, listErr := b.List(t.Context(), "files/")
	_, insideErr := b.List(t.Context(), "files/more/")
	_, swapErr := b.Swap(t.Context(), "files/more/new", "", nil)
	putErr := b.Put(t.Context(), "files/more/thesis", nil)
	for _, err := range []error{getErr, listErr, insideErr, swapErr, putErr, b.Delete(t.Context(), "files/more/thesis")} {
		check(t, err, bucket.ErrDenied)
	}
	if data, err := os.ReadFile(filepath.Join(outside, "thesis")); string(data) != "mine" {
		t.Errorf("the file outside has %q, %v", data, err)
	}
}
