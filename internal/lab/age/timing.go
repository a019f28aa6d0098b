package age

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tabletrail/internal/lab/proc"
	"tabletrail/internal/remote/format"
)

// A Figure is what one command cost.
type Figure struct {
	Name string
	proc.Usage
}

// A timer runs commands on copies of a folder's laptops. After its first error it does nothing.
type timer struct {
	ctx     context.Context
	folder  Folder
	program string
	scratch string
	note    func(Figure)
	err     error
}

// Groups returns the names of the groups of commands that Time knows.
func Groups() (names []string) {
	for _, g := range groups {
		names = append(names, g.name)
	}
	return names
}

// Time runs some groups of commands with a program, and passes on each figure. The laptops and the host's log stay as they were.
func Time(ctx context.Context, f Folder, program string, names []string, note func(Figure)) error {
	for _, name := range names {
		at := slices.Index(Groups(), name)
		if at < 0 {
			return fmt.Errorf("there is no group %q: choose among %s", name, strings.Join(Groups(), ", "))
		}
		t := &timer{ctx: ctx, folder: f, program: program, note: note}
		if err := t.play(groups[at].play); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (t *timer) play(group func(*timer)) error {
	path := filepath.Join(t.folder.Host(), format.ManifestName)
	manifest, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if t.scratch, err = os.MkdirTemp(string(t.folder), "timing-"); err != nil {
		return err
	}
	group(t)
	return cmp.Or(t.err, os.RemoveAll(t.scratch), os.WriteFile(path, manifest, 0o666))
}

// laptop returns a new laptop, with a copy of the database in a folder unless that is empty.
func (t *timer) laptop(name, from string) *proc.Laptop {
	l := &proc.Laptop{Name: name, Program: t.program, Dir: filepath.Join(t.scratch, name)}
	if from != "" && t.err == nil {
		t.err = copyDatabase(from, l.Dir)
	}
	return l
}

// copyDatabase copies a laptop's folder. Its packs never change, and so are shared.
func copyDatabase(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source := filepath.Join(from, name)
		target := filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o777)
		case filepath.Ext(name) == ".pack":
			return os.Link(source, target)
		}
		data, err := os.ReadFile(source)
		return cmp.Or(err, os.WriteFile(target, data, 0o666))
	})
}

// exitConflicts is the code of a command that leaves conflict rows, or work in review.
const exitConflicts = 3

// run runs a command, and returns what it printed. It notes the figure unless the name is empty.
func (t *timer) run(name string, l *proc.Laptop, c proc.Command) string {
	if t.err != nil {
		return ""
	}
	l.TakeUsage()
	exit, err := l.Run(t.ctx, c)
	if exit.Code != 0 && exit.Code != exitConflicts && c.OnStart == nil {
		err = cmp.Or(err, fmt.Errorf("%q exits with %d: %s", c.Args, exit.Code, exit.Stderr))
	}
	t.err = cmp.Or(t.err, err)
	if name != "" && t.err == nil {
		t.note(Figure{name, l.TakeUsage()})
	}
	return exit.Stdout + exit.Stderr
}

func (t *timer) do(l *proc.Laptop, args ...string) string {
	return t.run("", l, proc.Command{Args: args})
}

// time times a command, whose output must have some text.
func (t *timer) time(name string, l *proc.Laptop, want string, args ...string) {
	if out := t.run(name, l, proc.Command{Args: args}); !strings.Contains(out, want) && t.err == nil {
		t.err = fmt.Errorf("%q doesn't say %q: %.500s", args, want, out)
	}
}

// value returns the last field of a query's answer.
func (t *timer) value(l *proc.Laptop, query string) string {
	if t.err != nil {
		return ""
	}
	rows, err := l.Query(t.ctx, "", query)
	if err != nil || len(rows) < 2 {
		t.err = cmp.Or(err, fmt.Errorf("%q has no answer", query))
		return ""
	}
	return rows[1][len(rows[1])-1]
}

// saveAndClose syncs a laptop, and kills it once its work is saved.
func (t *timer) saveAndClose(l *proc.Laptop) {
	var process *proc.Process
	t.run("", l, proc.Command{Args: []string{"sync"}, OnStart: func(p *proc.Process) { process = p }, OnLine: func(line string) {
		if strings.HasPrefix(line, "saved") {
			process.Kill()
		}
	}})
}

var pageAddress = regexp.MustCompile(`http://\S+/`)

// page times a process that serves the page for one call.
func (t *timer) page(l *proc.Laptop, call, name, body string) {
	var process *proc.Process
	var failure error
	t.run("page: "+name, l, proc.Command{Args: []string{"ui", "--no-browser"}, OnStart: func(p *proc.Process) { process = p }, OnOutput: func(line string) {
		if address := pageAddress.FindString(line); address != "" {
			failure = post(t.ctx, address+"api/"+call, body)
			process.Kill()
		}
	}})
	t.err = cmp.Or(t.err, failure)
}

func post(ctx context.Context, url, body string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the page answers %s with %s: %.300s", body, response.Status, answer)
	}
	return err
}
