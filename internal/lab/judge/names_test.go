package judge

import "testing"

// stormWithoutWarnings is a true record, to which is added that a laptop warned of nothing.
func stormWithoutWarnings(t *testing.T) *Record {
	r := storm(t)
	r.Warnings = map[string][]string{"ana": nil}
	return r
}

func TestPlantedWrongsOfNamesAreCaught(t *testing.T) {
	plant(t, stormWithoutWarnings, []forgery{
		{"forged work lands", "forged", func(f forger) { f.byCommit[f.soleCarrier("sync").Sent].Forged = true }},
		{"a false warning", "forged", func(f forger) { f.Warnings["ana"] = []string{"no key of theirs signed"} }},
	})
}
