package simulate

import "testing"

// That each of them compiles, and is caught, takes minutes: "simulate rules" checks it.
func TestEveryRuleNamesItsFunctions(t *testing.T) {
	for _, r := range allRules() {
		if err := (overlay{}).takeOut("../../..", r); err != nil {
			t.Errorf("%s: %v", r.name, err)
		}
	}
}
