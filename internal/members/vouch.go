package members

import (
	"crypto/ed25519"
	"encoding/base32"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/storage/wire"
)

// A curator who has lost every laptop has nothing left that proves her name. But the staff know her. So several of them
// each sign that her new laptop is hers, and the commit that admits it carries those signatures for all to check.

const (
	// A claim needs the word of most of the other people, within these bounds.
	leastVouchers = 2
	mostVouchers  = 5
	// MostVouches bounds those that one claim carries.
	MostVouches = 32
)

// A Claim says that a laptop is a person's.
type Claim struct {
	Address string
	Key     signature.Key
}

// A Vouch is one member's word for a claim, as text that survives mail: their signature, and then their address.
type Vouch string

var vouchText = base32.StdEncoding.WithPadding(base32.NoPadding)

// ErrBadVouch means that a Vouch doesn't count.
var ErrBadVouch = errors.New("doesn't count")

// statement returns what a member signs. It has the person's present keys, so it is void once it has been used.
func (r Roster) statement(claim Claim) ([]byte, error) {
	person, err := r.Person(claim.Address)
	w := wire.Writer("tabletrail: I know whose laptop this is\x00")
	w.Text(claim.Address)
	w.Text(string(claim.Key))
	for _, row := range person {
		w.Text(string(row.Key))
		w.Bool(row.Revoked)
	}
	return w, err
}

// Vouch returns the word of the member who has an address and a key.
func (r Roster) Vouch(claim Claim, address string, key ed25519.PrivateKey) (Vouch, error) {
	statement, err := r.statement(claim)
	signed := append(ed25519.Sign(key, statement), address...)
	return Vouch(strings.ToLower(vouchText.EncodeToString(signed))), err
}

// Vouchers returns the addresses of those who gave some vouches. No person and no laptop counts twice.
func (r Roster) Vouchers(claim Claim, vouches []Vouch) (addresses []string, err error) {
	statement, err := r.statement(claim)
	if err != nil {
		return nil, err
	}
	keys := []signature.Key{claim.Key}
	for i, v := range vouches {
		row, err := r.signerOf(statement, v)
		switch {
		case err != nil:
			return nil, fmt.Errorf("code %d %w", i+1, err)
		case row.Address != claim.Address && !slices.Contains(addresses, row.Address) && !slices.Contains(keys, row.Key):
			addresses = append(addresses, row.Address)
			keys = append(keys, row.Key)
		}
	}
	return addresses, nil
}

func (r Roster) signerOf(statement []byte, v Vouch) (Row, error) {
	signed, err := vouchText.DecodeString(strings.ToUpper(strings.Join(strings.Fields(string(v)), "")))
	if err != nil || len(signed) <= ed25519.SignatureSize {
		return Row{}, fmt.Errorf("%w: it is cut short, or mistyped", ErrBadVouch)
	}
	address := string(signed[ed25519.SignatureSize:])
	person, err := r.Person(address)
	for _, row := range person {
		if person.MaySign(row.Key) && row.Key.Signed(statement, signed[:ed25519.SignatureSize]) {
			return row, nil
		}
	}
	if err != nil {
		return Row{}, err
	}
	return Row{}, fmt.Errorf("%w: no admitted laptop of %.80q made it for this one, as the members now are", ErrBadVouch, address)
}

// VouchersNeeded returns how many people must vouch for a claim to an address, and how many could.
func (r Roster) VouchersNeeded(address string) (needed, able int, err error) {
	people := map[string]Person{}
	for row, err := range r.All() {
		if err != nil {
			return 0, 0, err
		}
		people[row.Address] = append(people[row.Address], row)
	}
	for other, person := range people {
		if other != address && person.HasLaptop() {
			able++
		}
	}
	return min(max(able/2+1, leastVouchers), mostVouchers), able, nil
}

// ClaimField marks the commit that makes a claim.
func ClaimField(vouches []Vouch) history.Field {
	var w wire.Writer
	for _, v := range vouches {
		w.Text(string(v))
	}
	return history.Field{Tag: history.TagMembers, Bytes: w}
}

func vouchesIn(c *history.Commit) (vouches []Vouch) {
	for _, f := range c.Fields.Tagged(history.TagMembers) {
		for r := wire.NewReader(f.Bytes); r.More() && r.OK() && len(vouches) < MostVouches; {
			vouches = append(vouches, Vouch(r.Text()))
		}
	}
	return vouches
}

// IsVouchedFor reports whether a commit carries the word of enough members that the laptop which made it is its author's.
func (g *Gate) IsVouchedFor(c *history.Commit) (bool, error) {
	vouches := vouchesIn(c)
	if len(vouches) == 0 || len(c.Parents) != 1 {
		return false, nil
	}
	address := Address(c.Author)
	person, err := g.roster.Person(address)
	if err != nil {
		return false, err
	}
	proof, err := g.ByAnyone(c, person)
	if proof.Key == "" || err != nil {
		return false, err
	}
	vouchers, err := g.roster.Vouchers(Claim{Address: address, Key: proof.Key}, vouches)
	if errors.Is(err, ErrBadVouch) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	needed, _, err := g.roster.VouchersNeeded(address)
	return len(vouchers) >= needed && err == nil, err
}
