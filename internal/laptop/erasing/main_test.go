package erasing_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/apitest"
	"tabletrail/internal/members"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

func TestMain(m *testing.M) { apitest.Main(m) }

const (
	benName = "Ben Okoro <ben@example.org>"
	devName = "Dev Rao <dev@example.org>"
	owners  = "CREATE TABLE owners (id INTEGER PRIMARY KEY, farm TEXT, phone PRIVATE(office), photo FILE)"
)

// An office is a survey of landowners, whose curator Carla reads their phones. Ana is a member who doesn't.
type office struct {
	*apitest.Guild
	ana apitest.Laptop
	// secrets are all the private values and photos that have been written, by their texts.
	secrets map[string]*secret
}

// A secret is a private value or a photo.
type secret struct {
	row  int
	cell string
	file tabletrail.File
	// needles are pieces of its ciphertext or its bytes.
	needles [][]byte
}

func newOffice(t *testing.T, curators string) *office {
	return officeOf(apitest.NewGuild(t, map[string]string{"curators": curators}))
}

func officeOf(g *apitest.Guild) *office {
	o := &office{Guild: g, secrets: map[string]*secret{}}
	o.ana = o.Member(apitest.AnaName)
	o.Carla.Lands("")
	must.Get(o.Carla.DB.AddReader(o.Context(), "office", "carla@example.org", filepath.Join(o.TempDir(), "spare")))
	o.Carla.Lands(owners + "; INSERT INTO owners (id, farm) VALUES (1, 'Low'), (2, 'High'), (3, 'Ford'), (4, 'Mill')")
	o.ana.Lands("")
	return o
}

// write gives a row a phone, and commits nothing.
func (o *office) write(l apitest.Laptop, row int, text string) {
	l.Exec(fmt.Sprintf("UPDATE owners SET phone = '%s' WHERE id = %d", text, row))
	o.note(l, row, text)
}

// note remembers the phone that a row has on a laptop.
func (o *office) note(l apitest.Laptop, row int, text string) {
	query := fmt.Sprint("SELECT phone FROM owners WHERE id = ", row)
	o.secrets[text] = &secret{row: row, cell: fmt.Sprint(apitest.One(l.DB.SQL(), query)), needles: [][]byte{apitest.CiphertextOf(l.DB, query)}}
}

// photoOf returns bytes that follow from a text. Some take several pieces.
func photoOf(text string) []byte {
	photo := make([]byte, 100+strings.Count(text, "large")*600_000)
	must.Get(rand.NewChaCha8(chunk.Sum([]byte(text))).Read(photo))
	return photo
}

// attach gives a row a photo, and commits nothing.
func (o *office) attach(l apitest.Laptop, row int, text string) {
	photo := photoOf(text)
	f := must.Get(l.DB.Attach(o.Context(), text+".jpg", bytes.NewReader(photo)))
	must.Get(l.DB.Exec(o.Context(), "UPDATE owners SET photo = ? WHERE id = ?", f.Cell(), row))
	o.secrets[text] = &secret{row: row, file: f, needles: [][]byte{photo[:20], photo[len(photo)-20:]}}
}

func (o *office) plan(l apitest.Laptop, options tabletrail.EraseOptions, key ...string) tabletrail.ErasePlan {
	options.Table, options.Key = "owners", key
	return must.Get(l.DB.PlanErasure(o.Context(), options))
}

// erase has Carla ask for a row, and returns the request's ID.
func (o *office) erase(row int) string {
	done := must.Get(o.Carla.DB.Erase(o.Context(), o.plan(o.Carla, tabletrail.EraseOptions{}, fmt.Sprint(row)), "Asked for"))
	must.Do(done.Unshared)
	return done.ID
}

func (o *office) clean(l apitest.Laptop, remote string) {
	for _, r := range must.Get(l.DB.Remotes()) {
		apitest.LapseTickets(r.URL)
	}
	o.Helper()
	for _, host := range must.Get(l.DB.CleanRemote(o.Context(), remote, tabletrail.CleanOptions{Grace: tabletrail.DefaultGrace})).Erased {
		if len(host.Left) > 0 {
			o.Fatalf("%+v", host)
		}
	}
}

// wantGone searches every byte of some folders.
func (o *office) wantGone(text string, dirs ...string) {
	o.Helper()
	for _, dir := range dirs {
		if found := apitest.FilesOrPacksWith(dir, o.secrets[text].needles...); len(found) > 0 {
			o.Fatalf("%s is still in %s", text, found)
		}
	}
}

// wantIn shows that the same search finds what is there.
func (o *office) wantIn(text string, dirs ...string) {
	o.Helper()
	for _, dir := range dirs {
		if len(apitest.FilesOrPacksWith(dir, o.secrets[text].needles...)) == 0 {
			o.Fatalf("%s is not in %s", text, dir)
		}
	}
}

// wantShown opens some secrets on a reader's laptop.
func (o *office) wantShown(l apitest.Laptop, texts ...string) {
	o.Helper()
	for _, text := range texts {
		s := o.secrets[text]
		if s.cell != "" {
			l.WantAnswer(fmt.Sprintf("SELECT reveal('%s')", s.cell), text)
			continue
		}
		r, err := l.DB.OpenFile(o.Context(), s.file)
		if err != nil {
			o.Fatalf("%s: %v", text, err)
		}
		if !bytes.Equal(must.Get(io.ReadAll(r)), photoOf(text)) {
			o.Fatalf("%s has other bytes", text)
		}
		must.Do(r.Close())
	}
}

func (o *office) wantHidden(l apitest.Laptop, texts ...string) {
	o.Helper()
	for _, text := range texts {
		if s := o.secrets[text]; s.cell != "" {
			l.WantAnswer(fmt.Sprintf("SELECT reveal('%s') IS NULL", s.cell), "1")
		} else if _, err := l.DB.OpenFile(o.Context(), s.file); !errors.Is(err, tabletrail.ErrErased) {
			o.Fatalf("opening %s: %v", text, err)
		}
	}
}

// wantSound checks a laptop, and some of its remotes.
func wantSound(l apitest.Laptop, remotes ...string) {
	l.Helper()
	damage := must.Get(l.DB.Verify(l.Context())).Damage
	for _, name := range remotes {
		files := must.Get(l.DB.VerifyRemoteFiles(l.Context(), name, tabletrail.FileVerifyOptions{}))
		damage = slices.Concat(damage, must.Get(l.DB.VerifyRemote(l.Context(), name, false)).Damage, files.Damage)
	}
	if len(damage) > 0 {
		l.Fatal(damage)
	}
}

// readersClone returns a new copy of a host, with Carla's key.
func (o *office) readersClone(host string) (l apitest.Laptop) {
	apitest.On(o.T, o.Carla.Settings, func() {
		db := must.Get(tabletrail.Clone(o.Context(), host, o.TempDir(), tabletrail.CloneOptions{}))
		must.Get(db.LaptopKey())
		o.Cleanup(func() { must.Do(db.Close()) })
		l = apitest.Laptop{Person: apitest.Person{T: o.T, DB: db}, Settings: o.Carla.Settings}
	})
	return l
}

// asRead returns a folder with a remote's files as Carla's laptop reads them.
func (o *office) asRead(remote string) string {
	dir := o.TempDir()
	apitest.On(o.T, o.Carla.Settings, func() {
		r := must.Get(repo.Open(o.Carla.DB.Dir(), repo.Options{Signer: members.Signer{Key: members.UsersKey}}))
		defer r.Close()
		b := must.Get(dial.Host(o.Context(), r, remote, nil)).Bucket
		for n, f := range must.Get(b.List(o.Context(), "")).Files {
			must.Do(os.WriteFile(filepath.Join(dir, fmt.Sprint(n)), must.Get(b.Get(o.Context(), f.Name, bucket.GetOptions{})).Data, 0o600))
		}
	})
	return dir
}
