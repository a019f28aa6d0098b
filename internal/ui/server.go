// Package ui is the local web page: a server that only its own user's browser can reach, and the page's files.
//
// The page posts JSON to api/NAME (see calls). Every value of a cell travels as text, or null, so that no digit of
// a large integer is lost in JavaScript. Each call has the database for its own length, and a write takes the
// writer's lock only for that long, so the command line can be used beside the page.
package ui

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tabletrail"
)

// A Server serves the page for one database.
type Server struct {
	// Idle, if it is set before Serve, ends the server once it has had no request for so long, unless it syncs by itself.
	Idle time.Duration

	listener net.Listener
	token    string
	// launchToken leads to the page once.
	launchToken atomic.Pointer[string]
	// start is the folder that the server was started in.
	start string

	databases *reopener
	activity  activity
	setups    setups
	syncs     syncs
	watcher   watcher
	waits     hostWaits
	statuses  statusCache
	captions  captionCache
	ownHeld   ownHeldCache
	downloads downloads
}

// Listen opens a port on the loopback address; port 0 is any that is free. If dir is in no database, the page offers
// to make one. The caller must call Serve.
func Listen(dir string, port int) (*Server, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	s := &Server{token: rand.Text(), start: dir, databases: newReopener(reopenEvery)}
	if s.listener, err = net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port))); err != nil {
		return nil, fmt.Errorf("can't serve the page: %w", err)
	}
	db, err := tabletrail.Open(dir)
	if err == nil {
		err = s.adopt(db)
	}
	if err != nil && !errors.Is(err, tabletrail.ErrNotFound) {
		return nil, errors.Join(err, s.listener.Close())
	}
	return s, nil
}

// URL returns the page's address. It holds the token, so whoever has it can use the database.
func (s *Server) URL() string { return "http://" + s.listener.Addr().String() + "/" + s.token + "/" }

// LaunchURL returns an address that leads to the page only once. It is for starting a browser, since the computer's other
// users can read a command line.
func (s *Server) LaunchURL() string {
	token := rand.Text()
	s.launchToken.Store(&token)
	return "http://" + s.listener.Addr().String() + "/" + token + "/"
}

// Serve answers requests until ctx is done, or the page quits. It then cancels those under way, and waits for them.
func (s *Server) Serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", serveFile)
	mux.HandleFunc("GET /download/{id}", s.downloads.serve)
	mux.Handle("GET /picture/{sha256}/{size}", s.streaming(servePicture))
	mux.Handle("GET /save/{sha256}/{size}", s.streaming(serveSaved))
	for name, handler := range s.calls(ctx, cancel) {
		mux.Handle("POST /api/"+name, handler)
	}
	var handling sync.RWMutex
	s.watcher.lifetime = ctx
	endUnlessWatching := func() {
		if !s.watcher.isOn() {
			cancel()
		}
	}
	guarded := s.guard(endingWhenIdle(s.Idle, endUnlessWatching, mux))
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			handling.RLock()
			defer handling.RUnlock()
			guarded.ServeHTTP(w, r)
		}),
		ReadHeaderTimeout: 30 * time.Second,
		BaseContext:       func(net.Listener) context.Context { return s.activity.watch(ctx) },
	}
	context.AfterFunc(ctx, func() { _ = server.Close() }) // Serve reports what matters
	err := server.Serve(s.listener)
	cancel()
	handling.Lock()
	defer handling.Unlock()
	s.watcher.running.Wait()
	s.databases.close()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// calls returns the handler of each call. A sync or a copy outlives its request, and ends with lifetime.
func (s *Server) calls(lifetime context.Context, quit func()) map[string]http.Handler {
	return map[string]http.Handler{
		"status":     call(s.status),
		"activity":   call(s.underWay),
		"laptop-key": inDB(s, laptopKey),
		"sign":       inDB(s, stoppable(&s.waits, sign)),
		"stop":       call(s.waits.stop),

		"quit":      call(quitter(quit)),
		"await-end": call(awaitEnd),

		"setup":      call(s.setUp(s.activity.watch(lifetime))),
		"stop-setup": call(s.setups.stop),
		"invitation": call(readInvitation),
		"accept":     inDB(s, stoppable(&s.waits, acceptInvitation)),
		"connect":    inDB(s, stoppable(&s.waits, connect)),

		"add-place":    inDB(s, stoppable(&s.waits, addPlace)),
		"forget-place": inDB(s, forgetPlace),
		"name-home":    inDB(s, stoppable(&s.waits, nameHome)),
		"pull":         inDB(s, signed(pull)),

		"rows":        viewing(s, s.rows),
		"count-found": viewing(s, s.countFound),
		"found-query": viewing(s, s.foundQuery),
		"beneath":     viewing(s, sectionsBeneath),
		"whole-rows":  viewing(s, s.wholeRows),
		"parent-key":  viewing(s, parentKey),
		"row":         viewing(s, oneRow),
		"columns":     viewing(s, followColumns),
		"known":       viewing(s, knownRows),
		"reread":      viewing(s, reread),
		"past":        viewing(s, cellLog),
		"named":       viewing(s, namedRow),
		"update":      inDB(s, s.editRows),
		"drafts":      inDB(s, exchangeDrafts),
		"take-in":     inDB(s, takeInDrafts),
		"delete":      inDB(s, deleteRow),
		"attach":      s.streaming(attachFile),
		"fetch-file":  inDB(s, fetchFile),
		"files-here":  inDB(s, countFilesHere),
		"import":      s.streaming(s.importFile),
		"export":      s.streaming(s.downloads.exporter(lifetime)),

		"links":        inDB(s, listLinks),
		"link":         inDB(s, stoppable(&s.waits, s.link)),
		"unlink":       inDB(s, unlink),
		"commit-links": inDB(s, signed(commitLinks)),

		"sql":       inDB(s, runSQL),
		"sql-count": inDB(s, countSQL),
		"sql-whole": inDB(s, wholeSQL),

		"commit":    inDB(s, signed(commit)),
		"discard":   inDB(s, discard),
		"sync":      inDB(s, signed(s.syncs.runner(s.activity.watch(lifetime)))),
		"stop-sync": call(s.syncs.stop),
		"sync-step": call(s.syncs.nextStep),
		"recover":   inDB(s, stoppable(&s.waits, recoverHost)),
		"held":      viewing(s, held),

		"history":   viewing(s, mainLine),
		"commits":   viewing(s, findCommits),
		"merged":    viewing(s, merged),
		"diff":      viewing(s, summarize),
		"diff-rows": viewing(s, diffRows),
		"revert":    inDB(s, signed(revert)),
		"standings": viewing(s, commitStandings),
		"ways-back": viewing(s, waysToUndo),
		"take-back": inDB(s, takeBackCommits),

		"waiting":     inDB(s, waiting),
		"review":      inDB(s, signed(review)),
		"clashes":     viewing(s, clashes),
		"added-twice": viewing(s, addedTwice),
		"settle":      inDB(s, settle),
		"keep-both":   inDB(s, keepBothRows),
		"unsettle":    inDB(s, takeBackDecision),
		"abort":       inDB(s, abortMerge),
		"decisions":   viewing(s, decisions),

		"members":      viewing(s, listMembers),
		"invite":       inDB(s, signed(stoppable(&s.waits, s.invite))),
		"revoke":       inDB(s, signed(stoppable(&s.waits, revoke))),
		"revoke-list":  inDB(s, signed(stoppable(&s.waits, revokeList))),
		"vouch":        inDB(s, signed(stoppable(&s.waits, vouch))),
		"admit":        inDB(s, signed(stoppable(&s.waits, admit))),
		"end-warnings": inDB(s, signed(stoppable(&s.waits, endWarnings))),
		"watch":        inDB(s, setWatch),

		"plan-erasure":   inDB(s, signed(stoppable(&s.waits, planErasure))),
		"erase":          inDB(s, signed(stoppable(&s.waits, erase))),
		"erasures":       inDB(s, stoppable(&s.waits, listErasures)),
		"decide-erasure": inDB(s, signed(stoppable(&s.waits, decideErasure))),

		"note-reason": inDB(s, noteReason),
		"describe":    inDB(s, describe),
		"set-rules":   inDB(s, setRules),
		"reject":      inDB(s, signed(stoppable(&s.waits, reject))),
		"mark-read":   inDB(s, markRead),
		"rejections":  viewing(s, rejections),
	}
}
