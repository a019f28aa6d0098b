package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"tabletrail/internal/lab/long"
)

// Command simulate sets these flags, and reads what is logged.
var (
	firstSeed  = flag.Uint64("first", 0, "the first seed")
	seeds      = flag.Uint64("seeds", uint64(long.Size(4, 100)), "how many seeds to play")
	failures   = flag.Int("failures", 3, "stop after this many seeds have failed")
	traces     = flag.Bool("traces", false, "print the hash of each seed's trace")
	only       = flag.String("only", "", "play each seed just once, as one about curating, with at most these parts")
	onlyPhotos = flag.Bool("photos", false, "play each seed just once, with photos")
	onlyProved = flag.Bool("proved", false, "play each seed just once, with names proved")
	onlyDrops  = flag.Bool("drops", false, "play each seed just once, on links that drop")
	onlyLarge  = flag.Bool("large", false, "play each seed just once, with large entries")
	onlyKeys   = flag.Bool("encrypted", false, "play each seed just once, on encrypted hosts whose key changes")
	private    = flag.Bool("private", false, "play each seed just once, with private values")
	rehearsing = flag.Bool("rehearsing", false, "play each seed just once, with understudies")
	logAll     = flag.Bool("log", false, "print everything that happens")
)

func logTo() io.Writer {
	if *logAll {
		return os.Stdout
	}
	return nil
}

func logCounts(t *testing.T, counts map[string]int) {
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("count\t%s\t%d", kind, counts[kind])
	}
}

func play(t *testing.T, seed uint64, variant Variant) Result {
	return steadily(t, seed, func() Result { return Chaos(t, seed, variant, logTo()) })
}

// steadily plays a seed on one core, with no garbage collection or call to the system in the middle, since each would
// reorder goroutines.
func steadily[R any](t *testing.T, seed uint64, play func() R) R {
	cryptotest.SetGlobalRandom(t, seed)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2 << 30))
	defer runtime.GC()
	defer time.AfterFunc(5*time.Minute, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprint("seed ", seed, ": it spins, and no time passes"))
	}).Stop()
	return play()
}

// playBoth plays a seed with rows held and, if it has clashes, again with whole backlogs held.
func playBoth(t *testing.T, seed uint64) Result {
	result := play(t, seed, Variant{})
	if result.Err != nil || result.Counts["verdicts: in review"] == 0 {
		return result
	}
	whole := play(t, seed, Variant{HoldBacklog: true})
	if whole.Err != nil {
		result.Err = fmt.Errorf("under the rule hold backlog: %w", whole.Err)
	}
	result.Trace ^= whole.Trace
	result.Counts["seeds played again under hold backlog"]++
	return result
}

// joiningEvery is how many seeds there are to each that is also played with joined files.
const joiningEvery = 8

// curatedEvery is how many seeds there are to each that is also played as one about curating.
const curatedEvery = 3

// photosEvery is how many seeds there are to each that is also played with photos.
const photosEvery = 5

// droppingEvery is how many seeds there are to each that is also played on links that drop.
const droppingEvery = 6

// provedEvery is how many seeds there are to each that is also played with names proved.
const provedEvery = 7

// largeEvery is how many seeds there are to each that is also played with large entries.
const largeEvery = 11

// encryptedEvery is how many seeds there are to each that is also played on encrypted hosts.
const encryptedEvery = 13

// rehearsedEvery is how many seeds there are to each that is also played with understudies.
const rehearsedEvery = 9

// withUnderstudies returns the variant for that, beside each of some others in turn.
func withUnderstudies(seed uint64) Variant {
	others := []Variant{{}, {Curated: true}, {Proved: true}, {Photos: true}, {HoldBacklog: true}, {LargeEntries: true}, {Proved: true, Curated: true}}
	variant := others[seed%uint64(len(others))]
	variant.Rehearsing = true
	return variant
}

// privateEvery is how many seeds there are to each that is also played with private values.
const privateEvery = 7

// withSecrets returns the variant for that, beside each of some others in turn.
func withSecrets(seed uint64) Variant {
	others := []Variant{
		{JoinAfter: 1}, {Dropping: true}, {Photos: true}, {Curated: true}, {LargeEntries: true}, {Rehearsing: true}, {HoldBacklog: true}, {},
		{Proved: true, Curated: true}, {Proved: true, Encrypted: true},
	}
	variant := others[seed%uint64(len(others))]
	variant.Private = true
	return variant
}

// withEncryption returns the variant for that, beside each of some others in turn.
func withEncryption(seed uint64) Variant {
	others := []Variant{{}, {Curated: true}, {Photos: true}, {Dropping: true}, {JoinAfter: 1}, {LargeEntries: true}}
	variant := others[seed%uint64(len(others))]
	variant.Proved = true
	variant.Encrypted = true
	return variant
}

// withLargeEntries returns the variant for that, beside each of some others in turn.
func withLargeEntries(seed uint64) Variant {
	others := []Variant{{}, {Curated: true}, {Proved: true}, {Photos: true}, {HoldBacklog: true}, {Proved: true, Curated: true}}
	variant := others[seed%uint64(len(others))]
	variant.LargeEntries = true
	return variant
}

// withNamesProved returns the variant for that. Half are about curating, and a quarter have joined files.
func withNamesProved(seed uint64) Variant {
	if seed%2 == 0 {
		return Variant{Proved: true, Curated: true}
	}
	return Variant{Proved: true, JoinAfter: int(seed % 4 / 2)}
}

// playAll is playBoth and then, for some seeds, a run in which laptops join every few packs, one about curating, one
// with photos, or one with names proved.
func playAll(t *testing.T, seed uint64) Result {
	if *only != "" {
		return play(t, seed, Variant{Curated: true, Only: *only})
	}
	if *onlyProved {
		return play(t, seed, withNamesProved(seed))
	}
	withPhotos := Variant{Photos: true, JoinAfter: int(seed % 3)}
	if *onlyPhotos {
		return play(t, seed, withPhotos)
	}
	withDrops := Variant{Dropping: true, Photos: seed/droppingEvery%3 == 0}
	if *onlyDrops {
		return play(t, seed, withDrops)
	}
	if *onlyLarge {
		return play(t, seed, withLargeEntries(seed))
	}
	if *onlyKeys {
		return play(t, seed, withEncryption(seed))
	}
	if *rehearsing {
		return play(t, seed, withUnderstudies(seed))
	}
	if *private {
		return play(t, seed, withSecrets(seed))
	}
	result := playBoth(t, seed)
	again := func(how string, variant Variant, counted ...string) {
		if result.Err != nil {
			return
		}
		other := play(t, seed, variant)
		if other.Err != nil {
			result.Err = fmt.Errorf("%s: %w", how, other.Err)
		}
		result.Trace ^= other.Trace
		result.Counts["seeds played again "+how]++
		for kind, n := range other.Counts {
			if slices.ContainsFunc(counted, func(start string) bool { return strings.HasPrefix(kind, start) }) {
				result.Counts[kind] += n
			}
		}
	}
	if seed%joiningEvery == 0 {
		again("with joined files", Variant{JoinAfter: 1 + int(seed/joiningEvery%3)}, "joined files")
	}
	if seed%photosEvery == 0 {
		again("with photos", withPhotos, "photos")
	}
	if seed%droppingEvery == 1 {
		again("on links that drop", withDrops, "drops")
	}
	if seed%provedEvery == 0 {
		again("with names proved", withNamesProved(seed), "names")
	}
	if seed%largeEvery == 2 {
		again("with large entries", withLargeEntries(seed), "large entries")
	}
	if seed%encryptedEvery == 4 {
		again("on encrypted hosts", withEncryption(seed), "keys")
	}
	if seed%rehearsedEvery == 5 {
		again("with understudies", withUnderstudies(seed), "rehearsals")
	}
	if seed%privateEvery == 3 {
		again("with private values", withSecrets(seed), "private values")
	}
	if seed%curatedEvery == 0 {
		again("with curators", Variant{Curated: true}, "answers", "re", "splits", "syncs that", "tips")
	}
	return result
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	counts, failed := map[string]int{}, 0
	for seed := *firstSeed; seed < *firstSeed+*seeds && failed < *failures; seed++ {
		result := playAll(t, seed)
		if *traces {
			t.Logf("trace\t%d\t%016x", seed, result.Trace)
		}
		counts["seeds"]++
		if result.Err != nil {
			failed++
			t.Errorf("seed %d: %v", seed, result.Err)
		}
		for kind, n := range result.Counts {
			counts[kind] += n
		}
	}
	logCounts(t, counts)
}
