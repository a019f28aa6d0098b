package remote

import (
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// What a carrier tells of the home was true once. A laptop that knows the home to have lost work since says so there,
// and then no crewmate takes any work for saved. Whoever has that word ends it by a whole sync with the home, which
// puts back all that the carrier told of.

// wordNote names the laptop's record of a keptWord.
const wordNote = "word of the home"

// A keptWord is the latest that a laptop knows.
type keptWord struct {
	format.Word
	// Heard says that it came from a carrier, and that the laptop has not read the home since.
	Heard bool `json:"heard,omitempty"`
}

func wordIn(n *repo.Metadata) (kept keptWord) {
	_, _ = n.Recall(wordNote, &kept) // the next carrier tells it again
	return kept
}

// HeardOfLoss reports whether a carrier has told that the home may have lost work, and the laptop has not been there since.
func HeardOfLoss(n *repo.Metadata) bool {
	kept := wordIn(n)
	return kept.Lost && kept.Heard
}

// hearWord keeps the word of the carrier that has been read, if that is later than the laptop's. The end of a loss says
// nothing of work that only this carrier tells of, so an earlier loss then begins anew. told is its copy of the home's
// branches, which the laptop must not have noted yet.
func (client *Client) hearWord(n *repo.Metadata, told history.Refs) error {
	v := client.Current()
	own := wordIn(n).Word
	main := told[repo.MainBranch]
	switch {
	case v == nil:
		return nil
	case v.Word.Outranks(own):
		return n.Remember(wordNote, keptWord{v.Word, true})
	case !v.Word.Lost || own.Lost || main.IsZero():
		return nil
	}
	known, err := n.HeardOfHome()
	if err != nil {
		return err
	}
	if isBack, err := client.Reaches(known, main); isBack || err != nil {
		return err
	}
	return n.Remember(wordNote, keptWord{format.Word{Rank: own.Rank + 1, Lost: true}, true})
}

// trustOwnSight is for a laptop that has read the home, and so goes by what it found there.
func trustOwnSight(n *repo.Metadata) error {
	if kept := wordIn(n); kept.Heard {
		return n.Remember(wordNote, keptWord{Word: kept.Word})
	}
	return nil
}

// wordToTell returns the word that a carrier should get from this laptop.
func (client *Client) wordToTell(n *repo.Metadata) (format.Word, error) {
	word, home := wordIn(n).Word, n.Remotes[n.LatestHome()]
	if word.Lost || home.Role != repo.Home {
		return word, nil
	}
	if lost, err := HasLostMain(client.Repo, home); err != nil || !lost && !home.Rewound && !home.Emptied {
		return word, err
	}
	word = format.Word{Rank: max(word.Rank+1, uint64(max(time.Now().Unix(), 0))), Lost: true}
	return word, client.Repo.ChangeMetadata(func(n *repo.Metadata) error { return n.Remember(wordNote, keptWord{Word: word}) })
}

// EndDoubt is for the end of a whole sync with the home, which began with these notes.
func (client *Client) EndDoubt(before *repo.Metadata) error {
	was := wordIn(before)
	if !was.Lost {
		return nil
	}
	return client.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		if wordIn(n).Word != was.Word {
			return nil
		}
		return n.Remember(wordNote, keptWord{Word: format.Word{Rank: was.Rank + 1}})
	})
}
