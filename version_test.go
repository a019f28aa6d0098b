package tabletrail_test

import (
	"os"
	"regexp"
	"testing"

	"tabletrail"
)

func TestTheVersionIsTheNewestInTheChangelog(t *testing.T) {
	versions := regexp.MustCompile(`(?m)^(?:## |This will be )(\d+\.\d+\.\d+)`).FindAllSubmatch(must(os.ReadFile("CHANGELOG.md")), -1)
	for i, found := range versions {
		isOwn := string(found[1]) == tabletrail.Version
		if isOwn != (i == 0) {
			t.Errorf("the program is %s, and entry %d of the changelog %s", tabletrail.Version, i, found[1])
		}
	}
	if len(versions) < 2 {
		t.Error("the changelog has no versions")
	}
}
