package judge

import (
	"strings"
	"time"

	"tabletrail/internal/lab/judge/ledger"
)

// Main is the shared branch, and ReviewPrefix starts the name of a branch that waits for review.
const (
	Main         = "main"
	ReviewPrefix = "review/"
)

// CuratorPrefix starts the name of every curator, and of nobody else.
const CuratorPrefix = "curator"

// Samples is the table to which each work adds rows, whose place has that work's name.
const Samples = "samples"

// A Record is all that is known of one run. Times count from its start.
type Record struct {
	Calls    []*Call
	Works    []*Work
	Commits  map[string]Commit
	Views    []View
	Pasts    []Past  `json:",omitempty"`
	Stalls   []Stall `json:",omitempty"`
	Merges   []Merge
	Photos   []Photo        `json:",omitempty"`
	Openings []Opening      `json:",omitempty"`
	Faults   map[string]int // how often each kind was injected
	Skew     time.Duration  // how far apart the laptops' clocks may be

	// IsRegion says that the host is a region's. The whole survey may hold rows there against work that the record lacks,
	// so its maker must check for itself that those clash.
	IsRegion bool `json:",omitempty"`
	// HoldsRows says that a clash holds back only its rows. Otherwise it holds all of a sync.
	HoldsRows bool
	Rules     ledger.Rules
	// Accepted marks the commits that `review --accept` made by itself.
	Accepted map[string]bool `json:",omitempty"`

	// Final is the home's branches in a clone made after every other call had ended, and FinalCarriers each carrier's.
	Final         map[string]string
	FinalCarriers map[string]map[string]string `json:",omitempty"`
	// Owed lists, by branch, the commits of laptops that stayed to the end, which the home must then have.
	Owed map[string][]string
	// Warnings has what each laptop that stayed to the end then warned of.
	Warnings map[string][]string `json:",omitempty"`
	// Copies has each laptop whose user copied another's folder. The work that this had by then is theirs too.
	Copies map[string]Copy `json:",omitempty"`
	// People has the user of each laptop. One who has lost a laptop may go on with another.
	People map[string]string `json:",omitempty"`
	// Told has the rejections of which each laptop has printed news, by their messages.
	Told map[string][]string `json:",omitempty"`
	// Linked are the files in which some laptops worked.
	Linked []*LinkedFile `json:",omitempty"`
	// Restored is set if the host was then put back to a backup.
	Restored *Restored
}

// A Copy says whose folder a laptop's is a copy of, and when that was made.
type Copy struct {
	Of string
	At time.Duration
}

// Restored is what happened after the host had lost work that every laptop had seen.
type Restored struct {
	// Before and After are the exit codes of each laptop's sync on either side of `remote recover`.
	// After ends with that of a new clone.
	Before, After []int
	Main          string // in that clone
	// Damage is what `verify --remote` then found, but for photos that no laptop had any more.
	Damage []string `json:",omitempty"`
}

// A Commit is one node of the graph, as `log` shows it.
type Commit struct {
	Parents []string
	Author  string
	Message string
}

// WorkName returns the name of the work that the commit would complete.
func (c Commit) WorkName() string { return strings.TrimPrefix(c.Message, rejection) }

// HoldsBack reports whether it is the first commit of a split.
func (c Commit) HoldsBack() bool { return strings.HasPrefix(c.Message, firstOfSplit) }

// A Work is changes that must be there whole or not at all. They are complete in the commit whose message is its name.
type Work struct {
	Name string
	Rows int64 // new samples
	Sum  int64 // of their weights, which are random
	ledger.Deed
	// Commit is set if the program may have chosen the message.
	Commit string `json:",omitempty"`

	Forged  bool `json:",omitempty"` // it was first offered under another's name, or after its laptop was revoked
	Earlier bool // it was on main before the first call
	Marked  bool // a view's Holds tells whether the data has it
}

// A View is the data that a laptop had at a commit.
type View struct {
	Laptop, Commit, Hash string
	// Contents are there if the laptop read all of the data.
	*Contents
	// Holds is there if it looked for a row of each marked work. Bit i%8 of byte i/8 stands for Works[i].
	Holds []byte `json:",omitempty"`
}

// Contents sum up the data at a commit.
type Contents struct {
	// Rows and Sum are of the samples, and Values has the other tables.
	Rows, Sum int64
	Values    ledger.Values
}

// A Past is what one laptop gave as main for a date, which was the second that ends At.
type Past struct {
	Laptop, Head string
	At           time.Duration
}

// A Stall is a laptop's refusal of the second that begins At, since some work may not have landed before Until.
type Stall struct {
	Laptop string
	// Commit is the start of that work's hash.
	Commit    string
	At, Until time.Duration
}

// A HeldRow is one of trail_held.
type HeldRow struct {
	Row            ledger.Place
	Author, Branch string
}

// A Merge is what one laptop made of two commits.
type Merge struct {
	Laptop, Ours, Theirs string
	Hash                 string
	Pulls                bool           `json:",omitempty"` // it was made by a pull
	Conflicts            string         // every column of every conflict row
	Places               []ledger.Place // those that clash
	CommitExit           int            // of a commit tried while conflict rows remained
}
