package format

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tabletrail/internal/bucket"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A joined file is another encoding of a run of records: one pack with all the chunks that they add, and last a chunk
// that sums them up. No manifest names it, and nothing needs it. Its name says which run of which log it stands for.
const (
	JoinedFolder = "joined/"
	// MaxJoined is far above any joined file that is written, and bounds what is read.
	MaxJoined = 16 << 20
	// joinedDigits is the width of a generation in a name. It is in octal, so that a few prefixes cover any stretch closely.
	joinedDigits = 21
	mostListings = 3
)

// A Joined is a joined file, as a listing shows it.
type Joined struct {
	Identity ID
	// The file stands for the records that follow After, up to Last.
	After, Last Mark
	Size        int64
	Sum         Digest
}

func (j Joined) String() string {
	return fmt.Sprintf("%s-%s-%d-%s-%x", joinedPrefix(j.Identity, j.Last.Generation, 0), j.Last.ID, j.After.Generation, j.After.ID, j.Sum[:])
}

// joinedPrefix starts the name of every file whose last generation is this one, but for so many final digits.
func joinedPrefix(identity ID, generation uint64, without int) string {
	digits := fmt.Sprintf("%0*o", joinedDigits, generation)
	return JoinedFolder + identity.String() + "-" + digits[:joinedDigits-without]
}

// JoinedPrefixes returns what to list, to find the joined files that end between two generations.
func JoinedPrefixes(identity ID, first, last uint64) (prefixes []string) {
	digits := 2 // a few files too many cost less than a request
	if last>>(3*digits) > first>>(3*digits) {
		digits++
	}
	for last>>(3*digits)-first>>(3*digits) >= mostListings {
		digits++
	}
	for n := first >> (3 * digits); n <= last>>(3*digits); n++ {
		prefixes = append(prefixes, joinedPrefix(identity, n<<(3*digits), digits))
	}
	return prefixes
}

// ParseJoined reads a listed file's name, and reports whether it is a joined file's.
func ParseJoined(f bucket.File) (j Joined, ok bool) {
	parts := strings.Split(strings.TrimPrefix(f.Name, JoinedFolder), "-")
	if len(parts) != 6 {
		return j, false
	}
	// A part that can't be read is left zero, and the name then differs.
	j.Identity = ParseID(parts[0])
	j.Last.Generation, _ = strconv.ParseUint(parts[1], 8, 63)
	j.Last.ID = ParseID(parts[2])
	j.After.Generation, _ = strconv.ParseUint(parts[3], 10, 63)
	j.After.ID = ParseID(parts[4])
	sum, _ := hex.DecodeString(parts[5])
	copy(j.Sum[:], sum)
	j.Size = f.Size
	return j, j.String() == f.Name && j.After.Generation < j.Last.Generation
}

// A Summary is what a run of records comes to.
type Summary struct {
	// After is the place before the run.
	After Mark
	// Net has the place of the run's last record, the last move of each ref, and every verdict, tip, landing and shipment.
	Net *Record
	// Queued are the run's entries that have no verdict in it.
	Queued Queue
}

// Summarize sums up the records that follow a place.
func Summarize(after Mark, records []*Record) Summary {
	last := records[len(records)-1]
	s := Summary{After: after, Net: &Record{Generation: last.Generation, ID: last.ID, Delays: delaysOf(records), landings: timedLandings(records)}}
	s.Net.Shipments = ShipmentsOf(records)
	heads := map[string]chunk.Hash{}
	for _, rec := range records {
		for _, m := range rec.Moves {
			heads[m.Ref] = m.Head
		}
		s.Net.Verdicts = append(s.Net.Verdicts, rec.Verdicts...)
		s.Net.Tips = append(s.Net.Tips, rec.Tips...)
		s.Queued = s.Queued.After(rec)
	}
	for _, ref := range slices.Sorted(maps.Keys(heads)) {
		s.Net.Moves = append(s.Net.Moves, Move{Ref: ref, Head: heads[ref]})
	}
	return s
}

// QueuedAfter returns those of the entries that were queued after a generation.
func (s Summary) QueuedAfter(generation uint64) Queue {
	return slices.DeleteFunc(slices.Clone(s.Queued), func(e Entry) bool { return e.Generation <= generation })
}

// Encode returns the last chunk of a joined file. Its one reference, to nothing, makes a reader keep it for its turn.
func (s Summary) Encode() []byte {
	w := wire.Writer(chunk.AppendHeader(nil, chunk.KindRecord, chunk.Hash{}))
	w.Uint(s.After.Generation)
	w.Raw(s.After.ID[:])
	w.Uint(s.Net.Generation)
	s.Net.Write(&w)
	s.Queued.Write(&w)
	return w
}

// DecodeSummary reads the last chunk of the joined file j.
func DecodeSummary(data []byte, j Joined) (s Summary, err error) {
	kind, _, payload, err := chunk.Split(data)
	if err != nil {
		return s, fmt.Errorf("%s: %w", j, err)
	}
	r := wire.NewReader(payload)
	s.After = Mark{Generation: r.Uint(), ID: ReadID(r)}
	generation := r.Uint()
	s.Net = readRecord(r, Version)
	s.Net.Generation = generation
	s.Queued = ReadQueue(r)
	r.Require(kind == chunk.KindRecord && s.After == j.After && s.Net.Mark() == j.Last)
	r.Require(len(s.Net.Packs)+len(s.Net.Inline)+len(s.Net.Entries) == 0)
	return s, r.End(j.String())
}

// Joining is the manifest's hint of how far the log is joined. A swap that changes it claims the job for its laptop.
type Joining struct {
	// Claimed is the generation up to which a laptop has taken it on to join the log.
	Claimed uint64
	// Time is when the last claim was made, by the host's clock, in Unix seconds.
	Time int64
	// Effort adds up that of the records since.
	Effort uint64
}

const (
	// RequestEffort is the effort of one request. It is about the size of an index file.
	RequestEffort = 4 << 10
	// recordEffort is about the size of a record without its inline pack.
	recordEffort = 100
	// mostJoinable bounds the packs of a record that is joined. Larger ones gain nothing by it.
	mostJoinable = 1 << 20
)

// PackBytes returns the size of all the record's packs.
func (rec *Record) PackBytes() int64 {
	size := int64(len(rec.Inline))
	for _, f := range rec.Packs {
		size += f.Size
	}
	return size
}

// IsJoinable reports whether the record is small enough to be joined.
func (rec *Record) IsJoinable() bool {
	const landingBytes = 64
	return rec.PackBytes()+int64(len(rec.landings))*landingBytes <= mostJoinable
}

// Effort measures the requests that joining the record would spare each reader.
func (rec *Record) Effort() uint64 {
	if !rec.IsJoinable() {
		return 0
	}
	return uint64(len(rec.Packs)*RequestEffort + len(rec.Inline) + recordEffort)
}
