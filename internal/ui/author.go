package ui

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"

	"tabletrail"
)

// isNamed reports whether commits are signed with a name that someone chose, and not with the computer's login.
func isNamed(config map[string]string) bool {
	return os.Getenv("TABLETRAIL_AUTHOR") != "" || strings.TrimSpace(config["user.name"]) != ""
}

// signed guards a call that makes commits, so that none is made without a name.
func signed[In, Out any](do func(context.Context, *tabletrail.DB, In) (Out, error)) func(context.Context, *tabletrail.DB, In) (Out, error) {
	return func(ctx context.Context, db *tabletrail.DB, in In) (out Out, err error) {
		config, err := db.Config()
		if err != nil {
			return out, err
		}
		if !isNamed(config) {
			return out, errors.New("first give your name, which colleagues will see beside this change")
		}
		return do(ctx, db, in)
	}
}

func sign(ctx context.Context, db *tabletrail.DB, in struct{ Name, Email string }) (nothing, error) {
	name, email := strings.TrimSpace(in.Name), strings.TrimSpace(in.Email)
	if name == "" {
		return nothing{}, errors.New("your name can't be blank")
	}
	if strings.ContainsAny(name+email, "<>") {
		return nothing{}, errors.New("a name or an email can't hold < or >")
	}
	if err := admitOwnLaptop(ctx, db, name, email); err != nil {
		return nothing{}, err
	}
	return nothing{}, db.Configure(map[string]string{"user.name": name, "user.email": email})
}

// admitOwnLaptop lists this laptop under an address that nobody has, while its present one may still do that. Where
// names are proved, its work would otherwise wait, and a survey's only founder could never let herself in again.
func admitOwnLaptop(ctx context.Context, db *tabletrail.DB, name, email string) error {
	state, err := db.State()
	if err != nil {
		return err
	}
	proved, err := state.NamesProved()
	if err != nil || !proved {
		return err
	}
	if mayAdmit, err := state.MayReview(ctx); err != nil || !mayAdmit {
		return err
	}
	all, err := state.Members(ctx)
	isTaken := func(m tabletrail.Member) bool {
		return m.State != tabletrail.MemberUnlisted && strings.EqualFold(m.Email, cmp.Or(email, name))
	}
	if err != nil || slices.ContainsFunc(all, isTaken) {
		return err
	}
	key, err := db.LaptopKey()
	if err != nil {
		return err
	}
	if email != "" {
		name += " <" + email + ">"
	}
	if _, err := db.Admit(ctx, name, key); err != nil {
		return err
	}
	share(ctx, db)
	return nil
}

func laptopKey(_ context.Context, db *tabletrail.DB, _ nothing) (string, error) {
	return db.LaptopKey()
}
