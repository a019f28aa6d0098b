package fleet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/lab/proc"
	"tabletrail/internal/lab/survey"
)

// Where 10,000 laptops sync, 1,000 people join: a hundred in the largest region, and the rest in the others by their size.
const crowdInLargest, crowdElsewhere = 2, 0.092 // for each laptop of a mean region, and of the region itself

// A newcomer is somebody who joins during a run.
type newcomer struct {
	person
	group string
	// isAlone says that she joins before the window opens.
	isAlone bool
}

func (p person) address() string { return p.name + "@example.invalid" }

// newcomersIn returns those of a region. In the largest and in one of about the mean size, the first joins alone.
func (r *run) newcomersIn(region *survey.Survey) (crowd []newcomer) {
	if r.Failure != CrowdJoins || region.Name == "" {
		return nil
	}
	all := r.survey.Regions
	group, count := "join", int(math.Ceil(crowdElsewhere*float64(region.Own(r.Shape).Laptops)-0.5))
	if region == all[0] {
		group, count = "join, largest", crowdInLargest*r.Shape.Laptops
	}
	if region == all[0] || region == all[max(1, len(all)/3)] {
		crowd = append(crowd, newcomer{person{region.Person("first", 0), region.Name}, group + ", alone", true})
	}
	for i := range count {
		crowd = append(crowd, newcomer{person{region.Person("new", i), region.Name}, group, false})
	}
	return crowd
}

func (r *run) newcomers() (crowd []newcomer) {
	for _, region := range r.survey.Regions {
		crowd = append(crowd, r.newcomersIn(region)...)
	}
	return crowd
}

// handOutInvitations has part 1 make any, and each part keep them. So it also waits for part 1.
func (c crew) handOutInvitations(ctx context.Context, others peers) (err error) {
	var invitations map[string][]byte
	if c.part.Number == 1 {
		invitations, err = c.invite(ctx)
	}
	if err == nil {
		err = meet(ctx, others, "invited", &invitations)
	}
	for name, text := range invitations {
		err = errors.Join(err, writeFile(c.invitationOf(name), text))
	}
	return err
}

// invite has the office machine invite any newcomers, and returns their invitations by name.
func (c crew) invite(ctx context.Context) (map[string][]byte, error) {
	crowd := c.newcomers()
	if len(crowd) == 0 {
		return nil, nil
	}
	lines := []string{"name,email,region"}
	for _, n := range crowd {
		lines = append(lines, n.name+","+n.address()+","+n.region)
	}
	list, dir := filepath.Join(c.scratch, "crowd.csv"), filepath.Join(c.scratch, "invitations")
	if err := writeFile(list, []byte(strings.Join(lines, "\n"))); err != nil {
		return nil, err
	}
	if err := c.laptop(officeMachine).Do(ctx, "invite", "--list", list, dir, "--no-key"); err != nil {
		return nil, err
	}
	invitations := map[string][]byte{}
	for _, n := range crowd {
		text, err := os.ReadFile(filepath.Join(dir, n.address()+".invitation"))
		if err != nil {
			return nil, err
		}
		invitations[n.name] = text
	}
	return invitations, nil
}

func (c crew) invitationOf(name string) string { return filepath.Join(c.dir, name+".invitation") }

// enrolCrowd gives each of an area's newcomers a link and a start time. One who is to be alone joins at once.
func (r *race) enrolCrowd(ctx context.Context, a area) error {
	dice := rand.New(rand.NewPCG(r.Seed, 0xc0d+a.number<<32))
	for _, n := range r.newcomersIn(a.Survey) {
		m := &member{laptop: r.laptop(n.name), start: time.Duration(dice.Float64() * float64(r.Window))}
		m.laptop.Cores = r.Cores
		m.sample = Sample{Laptop: n.name, Region: n.region, Group: n.group, Done: never}
		settings := r.Link
		settings.Seed = dice.Uint64()
		if err := r.connect(m, settings); err != nil {
			return err
		}
		if err := proc.SetEndpoint(r.invitationOf(n.name), m.wire.URL()); err != nil {
			return err
		}
		m.goesFirst = n.isAlone
		if n.isAlone {
			r.join(ctx, m, time.Now())
		}
		r.crowd = append(r.crowd, m)
	}
	return nil
}

// join has a newcomer join at some time, and try again while the host is away.
func (r *race) join(ctx context.Context, m *member, at time.Time) {
	async.Pause(ctx, time.Until(at))
	ctx, cancel := context.WithTimeout(ctx, r.Deadline)
	defer cancel()
	defer m.sample.addCosts(m.laptop, m.wire)
	m.began = time.Now()
	for m.sample.Attempts = 1; ctx.Err() == nil; m.sample.Attempts++ {
		exit, err := m.laptop.Run(ctx, proc.Command{Args: []string{"join", r.invitationOf(m.laptop.Name), m.laptop.Dir}, Outside: true})
		switch {
		case ctx.Err() != nil:
		case err == nil && exit.Code == 0:
			m.sample.Done = since(m.began)
			_ = os.RemoveAll(m.laptop.Dir) // or else with the rest of the folder
			return
		case err != nil || !isHostAway(exit.Code):
			m.err = errors.Join(err, fmt.Errorf("%s's join exited %d: %s", m.laptop.Name, exit.Code, exit.Stderr))
			return
		default:
			async.Pause(ctx, time.Second)
		}
	}
}

// checkCrowd returns what is wrong if somebody has joined, and a clone of the whole doesn't have her as an active member.
func checkCrowd(ctx context.Context, clone *proc.Laptop, samples []Sample) (wrong []string, err error) {
	var answer struct {
		Members []struct{ Name, State string }
	}
	if err := clone.Ask(ctx, &answer, "members"); err != nil {
		return nil, err
	}
	states := map[string]string{}
	for _, m := range answer.Members {
		states[m.Name] = m.State
	}
	for _, s := range samples {
		if s.Outcome == "" && s.Region != "" && s.Done != never && states[s.Laptop] != "active" {
			wrong = append(wrong, fmt.Sprintf("%s has joined, and is listed as %q", s.Laptop, states[s.Laptop]))
		}
	}
	return wrong, nil
}
