package folder

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestNowGoesByTheFoldersClock(t *testing.T) {
	dir := t.TempDir()
	b, err := Open(dir, Options{})
	if err == nil {
		err = b.Put(t.Context(), "file", nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now().Round(0)
	check := func(t *testing.T) {
		if got := Now(dir); got.Sub(began).Abs() > 24*time.Hour {
			t.Errorf("the folder's time is %v, want about %v", got, began)
		}
	}
	check(t)
	synctest.Test(t, check) // where the program's clock says 2000, and the file system's doesn't
}
