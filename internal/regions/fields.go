package regions

import (
	"context"
	"fmt"

	"tabletrail/internal/data/history"
)

// A way says what becomes of a field when its commit is written in the other log.
type way func(context.Context, *passage, history.Field) (history.Fields, error)

// ways says how one kind of field goes up to the whole, and down to a region.
type ways struct{ up, down way }

// The usual ones.
var (
	// both is for a fact that has no key, value or hash in it.
	both = ways{keep, keep}
	// upOnly is for one that may have other regions' keys or values.
	upOnly = ways{keep, drop}
	// ofMerge is for one about a merge's parents, which goes down only if the image has the same.
	ofMerge = ways{keep, keepInMerge}
	// neither is for what is worked out whenever a commit is written, and for what no commit of a region has.
	neither = ways{drop, drop}
	// aboutCommit is for one that starts with a commit's hash.
	aboutCommit = ways{rehash, rehashInMerge}
)

// fieldWays has an entry for every tag. A field with any other never goes down, and its work waits on the way up.
var fieldWays = map[history.Tag]ways{
	history.TagAdded:    {keep, siftAmounts},
	history.TagCopied:   {keep, siftAmounts},
	history.TagWentBack: {revertUp, revertDown},
	history.TagCascaded: {keep, siftCascade},
	history.TagByHand:   {keep, siftByHand},
	history.TagLanded:   {landedUp, keepInMerge},

	history.TagHolding:    {holdingUp, holdingDown},
	history.TagHeldAtHome: {keep, keepInOwnHold},
	history.TagJoined:     {keep, keepInOwnHold},
	history.TagTurnsDown:  {keep, keepInMergeOrHold},

	history.TagAsked:        aboutCommit,
	history.TagConsent:      aboutCommit,
	history.TagHadOnMain:    aboutCommit,
	history.TagImportUndone: {rehashIfCommit, drop},

	history.TagReviewed:     ofMerge,
	history.TagPulled:       ofMerge,
	history.TagOnlyDecided:  ofMerge,
	history.TagOnlyAnswered: ofMerge,

	history.TagBirths:       both,
	history.TagRefilled:     both,
	history.TagDerived:      both,
	history.TagRetyped:      both,
	history.TagReadFrom:     both,
	history.TagFilledEmpty:  both,
	history.TagFilledBeside: both,
	history.TagUnmarked:     both,
	history.TagOldEdits:     both,
	history.TagGuessed:      both,
	history.TagRevertedIn:   both,

	history.TagImport:     upOnly,
	history.TagNewest:     upOnly,
	history.TagDownload:   upOnly,
	history.TagLinked:     upOnly,
	history.TagSave:       upOnly,
	history.TagOwnFile:    upOnly,
	history.TagCorrected:  upOnly,
	history.TagForgotKeys: upOnly,
	history.TagReplaces:   upOnly,
	history.TagTookKept:   upOnly,
	history.TagJoins:      upOnly,
	history.TagMembers:    upOnly,
	history.TagSettles:    upOnly,

	// These are worked out anew.
	history.TagRules:     neither,
	history.TagRows:      neither,
	history.TagBoxes:     neither,
	history.TagDeleted:   neither,
	history.TagShifted:   neither,
	history.TagMoved:     neither,
	history.TagLifted:    neither,
	history.TagLowered:   neither,
	history.TagOnlyJoins: neither,
	history.TagMustWait:  neither,
	history.TagDeparted:  neither,
	history.TagLeft:      neither,
	history.TagStandsIn:  neither,
	history.TagWithholds: neither,
	// Only a survey's first commit has this.
	history.TagFounds: neither,
	// Only a working set has these.
	history.TagTakenBack:   neither,
	history.TagSteppedFrom: neither,
	history.TagVacated:     neither,
	history.TagListWhole:   neither,
	history.TagOriginals:   neither,
	history.TagAltered:     neither,
	history.TagFilledFrom:  neither,
	history.TagSavedEdits:  neither,
	history.TagAsImported:  neither,
	// Only releases from before regions wrote these.
	history.TagCommitActs:  neither,
	history.TagMoves:       neither,
	history.TagFileAct:     neither,
	history.TagVerdict:     neither,
	history.TagFromCarrier: neither,
	history.TagTookWhole:   neither,
	history.TagTies:        neither,
	history.TagKnots:       neither,
}

// fieldsUp returns those of a lifted commit.
func (p *passage) fieldsUp(ctx context.Context) (fields history.Fields, err error) {
	for _, f := range p.commit.Fields {
		own := history.Fields{history.Wait{Reason: fmt.Sprintf("has a record of kind %d, which the exchange's release doesn't know", f.Tag)}.Field()}
		if ways, known := fieldWays[f.Tag]; known {
			if own, err = ways.up(ctx, p, f); err != nil {
				return nil, err
			}
		}
		fields = append(fields, own...)
	}
	return fields, nil
}

// fieldsDown returns those of an image.
func (p *passage) fieldsDown(ctx context.Context) (fields history.Fields, err error) {
	for _, f := range p.commit.Fields {
		if ways, known := fieldWays[f.Tag]; known {
			own, err := ways.down(ctx, p, f)
			if err != nil {
				return nil, err
			}
			fields = append(fields, own...)
		}
	}
	return fields, nil
}
