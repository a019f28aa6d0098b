package main

// options are other protocols, which journal/protocol-options.md compares with the one in use:
//
//	go run ./cmd/simulate storm -without NAME -- -laptops 300 -window 60s -goal 1h
var protocols = []rule{
	// No tickets. Whoever loses a swap backs off, catches up and merges again.
	{"one-push", []patch{
		{"remote/wait.go", "!own.alone && v.generation > 0 && v.lander.id != s.me", "false"},
		{"remote/wait.go", "if lead && busy {", "if false {"},
		{"remote/lead.go", "leading := v.lander.id == s.me\n", "if true {\nreturn lander{}\n}\nleading := v.lander.id == s.me\n"},
		{"remote/lead.go", "r.id == rec.id }):\n", "r.id == rec.id }):\nif true {\nreturn sleep(ctx, s.backoff(s.swaps, 200*time.Millisecond, 30*time.Second))\n}\n"},
	}},
	// Tickets, and no lander is ever named: every waiter catches up and lands all that it finds.
	{"all-land", []patch{
		{"remote/lead.go", "leading := v.lander.id == s.me\n", "if true {\nreturn lander{}\n}\nleading := v.lander.id == s.me\n"},
	}},
	// A waiter claims the lead, lands one batch with its own work in it, and leaves.
	{"relay", []patch{
		{"remote/wait.go", "case lead && ready:\n", "case lead && ready && busy && v.lander.id != s.me && v.generation > 0:\nreturn s.publish(ctx, v, &record{}, lander{id: s.me})\ncase lead && ready:\n"},
		{"remote/lead.go", "leading := v.lander.id == s.me\n", "if true {\nreturn lander{}\n}\nleading := v.lander.id == s.me\n"},
	}},
	// The lander asks for a successor as soon as its own work is in, and stays until one has caught up.
	{"handover", []patch{{"remote/lead.go", "leaving: time.Since(s.ledSince) > shift", "leaving: true"}}},
}
