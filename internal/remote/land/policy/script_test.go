package policy

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/remote/format"
)

var update = flag.Bool("update", false, "rewrite the scripts' output")

// epoch is a script's time 0.
var epoch = time.Date(2026, 5, 4, 9, 0, 0, 0, time.UTC)

var events = []Event{
	Started{}, ManifestSeen{}, WorkSeen{}, TicketsCounted{}, TicketPosted{}, OfferPosted{}, CaughtUp{}, Swapped{}, Updated{}, Tick{},
}

// TestScripts plays the scripts in testdata. Each line is a time, and events with their fields, parted by semicolons.
// The indented lines after it are output: each action, and the role if that has changed. The sync is called "me".
// A line of the one word Errand or Lands sets that in its Config.
//
// A ManifestSeen keeps the generation, the lander and the round trip of the one before, and was read at its own time.
func TestScripts(t *testing.T) {
	for _, path := range must.Get(filepath.Glob("testdata/*.txt")) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			script := string(must.Get(os.ReadFile(path)))
			got := play(script)
			if *update {
				must.Do(os.WriteFile(path, []byte(got), 0o600))
			} else if got != script {
				t.Errorf("the output differs; -update rewrites it:\n%s", got)
			}
		})
	}
}

func play(script string) string {
	has := func(word string) bool { return strings.Contains(script, "\n"+word+"\n") }
	state := New(Config{Me: idOf("me"), Chance: 0.5, MostDownloads: 48, Errand: has("Errand"), Lands: has("Lands")})
	var out strings.Builder
	var manifest ManifestSeen
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, "\t") {
			continue
		}
		out.WriteString(line)
		at, rest, ok := strings.Cut(line, " ")
		if !ok || at == "#" {
			continue
		}
		now := epoch.Add(must.Get(time.ParseDuration(at)))
		var together []Event
		for text := range strings.SplitSeq(rest, ";") {
			words := strings.Fields(text)
			event := parseEvent(words[0], words[1:], lasting(manifest, now))
			if seen, ok := event.(ManifestSeen); ok {
				manifest = seen
			}
			together = append(together, event)
		}
		before := state.Role()
		for _, action := range state.Step(now, together...) {
			fmt.Fprintf(&out, "\t%s\n", describe(action))
		}
		if state.Role() != before {
			fmt.Fprintf(&out, "\t=> %s\n", state.Role())
		}
	}
	return out.String()
}

// lasting returns what a manifest that is read now has in common with the one before.
func lasting(m ManifestSeen, now time.Time) ManifestSeen {
	return ManifestSeen{
		Generation: m.Generation, ReadAt: now, SwappedAt: m.SwappedAt, RoundTrip: m.RoundTrip,
		Lander: m.Lander, LanderGeneration: m.LanderGeneration, LanderAt: m.LanderAt, Merges: m.Merges, Leaving: m.Leaving,
	}
}

func parseEvent(name string, fields []string, manifest ManifestSeen) Event {
	for _, blank := range events {
		if reflect.TypeOf(blank).Name() != name {
			continue
		}
		if name == "ManifestSeen" {
			blank = manifest
		}
		event := reflect.New(reflect.TypeOf(blank)).Elem()
		event.Set(reflect.ValueOf(blank))
		for _, field := range fields {
			key, text, _ := strings.Cut(field, "=")
			target := event.FieldByName(key)
			target.Set(reflect.ValueOf(parseValue(target.Interface(), text)).Convert(target.Type()))
		}
		return event.Interface().(Event)
	}
	panic("there is no event " + name)
}

func parseValue(like any, text string) any {
	switch like.(type) {
	case bool:
		return text != "false"
	case time.Time:
		return epoch.Add(must.Get(time.ParseDuration(text)))
	case time.Duration:
		return must.Get(time.ParseDuration(text))
	case format.ID:
		return idOf(text)
	default:
		return must.Get(strconv.ParseFloat(text, 64))
	}
}

func idOf(name string) (id format.ID) {
	copy(id[:], name)
	return id
}

// describe writes an action as an event is written, without the fields that are zero.
func describe(a Action) string {
	action := reflect.ValueOf(a)
	words := []string{action.Type().Name()}
	for i := range action.NumField() {
		if action.Field(i).IsZero() {
			continue
		}
		word := action.Type().Field(i).Name
		switch v := action.Field(i).Interface().(type) {
		case bool:
		case time.Time:
			word += "=" + v.Sub(epoch).String()
		case format.ID:
			word += "=" + strings.TrimRight(string(v[:]), "\x00")
		default:
			word += fmt.Sprint("=", v)
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}
