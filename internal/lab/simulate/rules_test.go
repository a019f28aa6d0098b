package simulate

import (
	"strings"
	"testing"
)

const moduleRoot = "../../.."

// That each of them compiles, and is caught, takes minutes: "simulate rules" checks it.
func TestEveryRuleNamesItsFunctions(t *testing.T) {
	if err := (overlay{}).addSwitches(moduleRoot, allRules(), ""); err != nil {
		t.Error(err)
	}
}

func TestStaleRuleIsNamed(t *testing.T) {
	t.Chdir(moduleRoot)
	const folder = "internal/lab/long"
	for want, r := range map[string]rule{
		"rule renamed is stale: internal/lab/long has no function gone": without("renamed", folder, "gone", ""),
		"rule ill-fitting is stale: undefined: gone":                    without("ill-fitting", folder, "Only", "gone()"),
	} {
		if _, err := build(t.TempDir(), folder, []rule{r}, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
