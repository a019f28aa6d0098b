package readers_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

func TestMain(m *testing.M) { apitest.Main(m) }

const (
	benName = "Ben Okoro <ben@example.org>"
	devName = "Dev Rao <dev@example.org>"
	// phones reads all private values, with a dash for each that can't be read.
	phones = "SELECT group_concat(iif(shown NOT LIKE 'sealed:%', shown, '-'), ' ') FROM (SELECT trail_shown('nests', 'phone', phone) AS shown FROM nests)"
)

// An office is a survey whose curator reads the private columns of nests. Ana is a member who doesn't.
type office struct {
	*apitest.Guild
	ana   apitest.Laptop
	spare string
}

func newOffice(t *testing.T) *office {
	o := &office{Guild: apitest.NewGuild(t, map[string]string{"curators": "carla@example.org,dev@example.org"}), spare: filepath.Join(t.TempDir(), "safe")}
	o.ana = o.Member(apitest.AnaName)
	o.Carla.Lands("")
	must.Get(o.Carla.DB.AddReader(t.Context(), "office", "carla@example.org", o.spare))
	o.Carla.Lands(`CREATE TABLE nests (id INTEGER PRIMARY KEY, note TEXT, phone PRIVATE(office), lat PRIVATE(office, REAL));
		INSERT INTO nests VALUES (1, 'oak', 'SECRET-one', 51.5)`)
	o.ana.Lands("")
	return o
}

// reader returns the laptop of a new member who reads.
func (o *office) reader(name string) apitest.Laptop {
	l := o.Member(name)
	o.Carla.Lands("")
	o.add(name)
	l.Lands("")
	return l
}

func (o *office) add(name string) {
	must.Get(o.Carla.DB.AddReader(o.Context(), "office", name, ""))
	o.Carla.Lands("")
}

func (o *office) remove(name string) {
	must.Do(o.Carla.DB.RemoveReader(o.Context(), "office", name))
	o.Carla.Lands("")
}

// wantNothingPlain searches Ana's laptop and the host. The open value shows that the search would find a private one.
func (o *office) wantNothingPlain(open string) {
	o.Helper()
	clone := o.Stranger("Analyst")
	for text, want := range map[string]bool{open: true, "SECRET-": false} {
		if got := folderHas(o.ana.DB.Dir(), text) || storeHas(o.ana.DB, text) || folderHas(o.ana.Settings, text); got != want {
			o.Errorf("Ana's laptop has %s: %v", text, got)
		}
		if got := folderHas(o.Host, text) || storeHas(clone.DB, text); got != want {
			o.Errorf("the host has %s: %v", text, got)
		}
	}
}

func folderHas(dir, text string) (found bool) {
	must.Do(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			data, _ := os.ReadFile(path) // a temporary file may have gone
			found = found || bytes.Contains(data, []byte(text))
		}
		return nil
	}))
	return found
}

// storeHas searches every chunk that a laptop keeps, since its files are compressed.
func storeHas(db *tabletrail.DB, text string) bool {
	r := must.Get(repo.Open(db.Dir(), repo.Options{}))
	defer r.Close()
	seen := map[chunk.Hash]bool{}
	for queue := []chunk.Hash{r.Store.Root()}; len(queue) > 0; queue = queue[1:] {
		if seen[queue[0]] || !r.Store.Has(queue[0]) {
			continue
		}
		seen[queue[0]] = true
		data := must.Get(r.Store.Get(queue[0]))
		if bytes.Contains(data, []byte(text)) {
			return true
		}
		_, refs, _, err := chunk.Split(data)
		must.Do(err)
		for i := range refs.Len() {
			queue = append(queue, refs.At(i))
		}
	}
	return false
}

func fails(l apitest.Laptop, script, why string) {
	l.Helper()
	_, err := l.DB.Exec(l.Context(), script)
	apitest.WantError(l.T, err, why)
}
