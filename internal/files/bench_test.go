package files

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
)

const benchColumns = "site TEXT, species TEXT, n INTEGER, mass REAL, note TEXT"

// sightings returns a file of a million rows whose counts are raised by so much.
func sightings(seed uint64, keyed bool, raise int) string {
	random := rand.New(rand.NewPCG(seed, 1))
	text := []byte("site,species,n,mass,note\n")
	if keyed {
		text = append([]byte("id,"), text...)
	}
	for id := range 1_000_000 {
		if keyed {
			text = fmt.Append(text, id, ",")
		}
		text = fmt.Appendf(text, "site%d,sp%d,%d,%.2f,note %d\n", random.IntN(500), random.IntN(2000), random.IntN(90)+raise, 100*random.Float64(), random.IntN(1e7))
	}
	return string(text)
}

func BenchmarkImport(b *testing.B) {
	for _, c := range []struct {
		name, newer string
		keyed       bool
		seed        uint64
		raise       int
		mode        Mode
	}{
		{name: "append", seed: 1},
		{name: "every row edited", raise: 100, mode: Replace},
		{name: "old copy refused", keyed: true, newer: "UPDATE t SET n = n + 1", mode: Update},
	} {
		b.Run(c.name, func(b *testing.B) {
			d := newDB(b, "CREATE TABLE t ("+map[bool]string{true: "id INTEGER PRIMARY KEY, "}[c.keyed]+benchColumns+")")
			d.load("t", d.write("first.csv", sightings(0, c.keyed, 0)), ImportOptions{})
			d.commit()
			d.export("t", "t.csv")
			name := "t.csv"
			if c.mode != Replace {
				name = "other.csv"
			}
			if c.newer != "" {
				d.colleague(c.newer)
			}
			d.write(name, sightings(c.seed, c.keyed, c.raise))
			for b.Loop() {
				_, err := ImportFile(b.Context(), d.repo, "t", d.path(name), ImportOptions{Mode: c.mode, DryRun: true})
				if errors.As(err, new(*Question)) != (c.newer != "") {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkExport(b *testing.B) {
	d := newDB(b, "CREATE TABLE t (id INTEGER PRIMARY KEY, "+benchColumns+")")
	d.load("t", d.write("first.csv", sightings(0, true, 0)), ImportOptions{})
	d.commit()
	for _, name := range []string{"t.sqlite", "t.gpkg"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				d.export("t", name)
				d.ok(os.Remove(d.path(name)))
			}
		})
	}
}
