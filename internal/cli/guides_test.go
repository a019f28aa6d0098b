package cli

import (
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/host/s3api"
	"tabletrail/internal/host/sigv4"
	"tabletrail/internal/host/single"
)

// TestGuides runs the console blocks of the guides, which tell one story, on a stand-in bucket.
func TestGuides(t *testing.T) {
	store := must.Get(single.Open(t.TempDir()))
	top := t.TempDir()
	defer store.Close()
	server := httptest.NewServer(s3api.New(store, sigv4.NewKey("AKIAEXAMPLE", "her-secret")))
	defer server.Close()
	env := append(testEnv(), "AWS_ENDPOINT_URL="+server.URL, "AWS_ACCESS_KEY_ID=AKIAEXAMPLE", "AWS_SECRET_ACCESS_KEY=her-secret", "HOME="+top, "LocalAppData="+top)
	for _, name := range []string{"setup", "field-day", "review", "units", "crew"} {
		(&guideReader{T: t, dir: top, env: env}).read(filepath.Join("guides", name+".md"))
	}
}

func TestTheExamplesOfTheReference(t *testing.T) {
	for _, page := range []string{"counts.md", "descriptions.md", "file-formats.md", "files.md", "guides/analysis.md", "guides/corrections.md", "guides/form-server.md", "guides/qgis.md",
		"history.md", "keys.md", "merging.md", "sql.md"} {
		(&guideReader{T: t, dir: t.TempDir(), env: append(testEnv(), "TABLETRAIL_AUTHOR=Carla")}).read(page)
	}
	for _, page := range []string{"review.md", "guides/checks.md"} {
		(&guideReader{T: t, dir: t.TempDir(), env: testEnv()}).read(page)
	}
	(&guideReader{T: t, dir: t.TempDir(), env: append(testEnv(), "TABLETRAIL_AUTHOR=Carla")}).read("regions.md")
	for _, page := range []string{"private.md", "erasing.md"} {
		(&guideReader{T: t, dir: t.TempDir(), env: append(testEnv(), "TABLETRAIL_AUTHOR=Carla <carla@example.org>", "HOME="+t.TempDir(), "LocalAppData="+t.TempDir())}).read(page)
	}
}

// A guideReader types what a guide shows. What cat shows is what the reader has saved in that file.
type guideReader struct {
	*testing.T
	dir string
	env []string
	// reviews has the name of each review branch that a command has printed, by its author.
	reviews map[string]string
}

// read follows the console blocks of a page under docs.
func (r *guideReader) read(page string) {
	r.reviews = map[string]string{}
	text := string(must.Get(os.ReadFile(filepath.Join("..", "..", "docs", page))))
	blocks := regexp.MustCompile("(?s)```console(\n\\$ .*?)\n```").FindAllStringSubmatch(strings.ReplaceAll(text, "\r", ""), -1)
	if len(blocks) == 0 {
		r.Fatalf("%s has no commands", page)
	}
	for _, block := range blocks {
		for _, step := range strings.Split(block[1], "\n$ ")[1:] {
			command, output, _ := strings.Cut(step+"\n", "\n")
			r.follow(command, output)
		}
	}
}

var reviewBranch = regexp.MustCompile(`review/([a-z-]+)-[0-9a-f]{12}`)

func (r *guideReader) follow(command, output string) {
	command, wantCode, _ := strings.Cut(command, "  # exits ")
	words := regexp.MustCompile(`"[^"]*"|\S+`).FindAllString(command, -1)
	for i := range words {
		words[i] = strings.Trim(words[i], `"`)
		if branch := reviewBranch.FindStringSubmatch(words[i]); branch != nil {
			words[i] = r.reviews[branch[1]]
		}
	}
	switch words[0] {
	case "cd":
		r.dir = filepath.Join(r.dir, words[1])
	case "cat":
		save(filepath.Join(r.dir, words[1]), output)
	case "tabletrail":
		cmd := exec.CommandContext(r.Context(), words[0], words[1:]...)
		cmd.Dir = r.dir
		cmd.Env = r.env
		got, err := cmd.CombinedOutput()
		for _, branch := range reviewBranch.FindAllStringSubmatch(string(got), -1) {
			r.reviews[branch[1]] = branch[0]
		}
		if want, _ := strconv.Atoi(wantCode); must.Get(exitCodeOf(err)) != want || !shownAs(output).Match(got) {
			r.Fatalf("$ %s\n%s(%v)\nbut the guide shows\n%s", command, got, err, output)
		}
	default:
		r.Fatalf("a guide's reader can't run %s", words[0])
	}
}

// save writes a file. A label that a guide cuts short stands for the next of those that the file has.
func save(path, text string) {
	exported, _ := os.ReadFile(path) // it may be a new file
	for _, label := range regexp.MustCompile(`(?m),v[b-z]+$`).FindAll(exported, -1) {
		text = strings.Replace(text, regexp.MustCompile(`,v[b-z]+\.\.\.|$`).FindString(text), string(label), 1)
	}
	must.Do(os.WriteFile(path, []byte(text), 0o600))
}

// shownAs matches output as a guide shows it: any hash stands for any other, and three dots for some text or lines.
func shownAs(output string) *regexp.Regexp {
	pattern := regexp.MustCompile(`[0-9a-f]{12}`).ReplaceAllLiteralString(regexp.QuoteMeta(output), `[0-9a-f]+`)
	return regexp.MustCompile(`\A` + strings.NewReplacer(` \.\.\.`, ` (?s:.*)`, `\.\.\.`+"\n", `(?:.*\n)*`).Replace(pattern) + `\z`)
}
