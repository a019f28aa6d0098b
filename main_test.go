package tabletrail_test

import (
	"os"
	"testing"
)

// TestMain gives the tests a settings folder of their own, since a commit makes its user's signing key there.
func TestMain(m *testing.M) {
	settings := must(os.MkdirTemp("", "settings"))
	defer os.RemoveAll(settings)
	for _, name := range []string{"XDG_CONFIG_HOME", "LocalAppData"} {
		check(os.Setenv(name, settings))
	}
	m.Run()
}
