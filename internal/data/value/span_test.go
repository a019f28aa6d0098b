package value

import "testing"

func TestEndOfSpan(t *testing.T) {
	for clock, want := range map[string]string{
		"10:30-11:30":       "11:30",
		"10:30-11:30\u00a0": "11:30",
		"10:30 -11:30":      "11:30",
		"10:30-11":          "11:00",
		"14:30-1530":        "15:30",
		"14:30 - 1530":      "15:30",
		"14:30 -1530":       "15:30",
		"03:00 -1200":       "",
		"03:00 -0500":       "",
		"03:00 -1000 ":      "",
		"03:00:00-05:00":    "",
		"14:30-03:00":       "",
	} {
		if got := EndOfSpan([]byte("2026-05-01 " + clock)); got != want {
			t.Errorf("%q ends at %q, want %q", clock, got, want)
		}
	}
}
