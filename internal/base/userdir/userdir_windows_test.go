package userdir

import (
	"path/filepath"
	"testing"
)

func TestKeysLeaveTheRoamingProfile(t *testing.T) {
	roaming := t.TempDir()
	local := t.TempDir()
	t.Setenv("AppData", roaming)
	t.Setenv("LocalAppData", local)
	old := filepath.Join(roaming, "tabletrail", "keys", "old.json")
	if err := writeSetting(old, []byte(`"secret"`)); err != nil {
		t.Fatal(err)
	}
	if err := Write("keys/new", "another"); err != nil {
		t.Fatal(err)
	}
	var key string
	if _, err := Read("keys/old", &key); err != nil || key != "secret" {
		t.Errorf("the old key reads as %q (%v)", key, err)
	}
	for dir, want := range map[string]int{roaming: 0, local: 2} {
		if keys, _ := filepath.Glob(filepath.Join(dir, "tabletrail", "keys", "*")); len(keys) != want {
			t.Errorf("%s has %v, want %d keys", dir, keys, want)
		}
	}
}
