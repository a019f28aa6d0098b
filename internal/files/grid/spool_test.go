package grid

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"tabletrail/internal/base/must"
)

func TestASpoolReadsBackAndShowsNothingOnDisk(t *testing.T) {
	dir := t.TempDir()
	text := strings.Repeat("07700 900123,", 99)
	data, done, err := Spool(dir, iotest.HalfReader(strings.NewReader(text)))
	must.Do(err)
	defer done()
	must.Do(iotest.TestReader(data, []byte(text)))
	onDisk := must.Get(os.ReadFile(filepath.Join(dir, must.Get(os.ReadDir(dir))[0].Name())))
	if len(onDisk) != len(text) || bytes.Contains(onDisk, []byte("07700 900123")) {
		t.Errorf("the file has %q", onDisk)
	}
}
