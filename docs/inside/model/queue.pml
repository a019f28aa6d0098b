/*
 * A model of sync's queue, for the Spin model checker. docs/inside/protocol.md has the rules in words, and .ci/model runs it.
 *
 * With every rule in place, no history breaks a promise. Each name below that starts with NO_ is a switch that takes
 * one rule out, and some history then does. To see it, in an empty folder with a copy of this file:
 *
 *   spin -DNO_ONE_ENTRY -a queue.pml && gcc -O2 -w -DSAFETY -o pan pan.c && ./pan -E; spin -DNO_ONE_ENTRY -t queue.pml
 *
 * The world. Three commits each add 1 to a COUNTER, and a head is the set of commits that it contains. One laptop syncs
 * A, whose pack may be damaged. Another syncs B, on top of whatever it has fetched. Two landers queue tickets and merge,
 * each making its next batch on top of its last. Any merge may clash. All of the rest at once is too much to search, so
 * these names add to the world:
 *
 *   CLEANUP  cleanup with no grace, which also joins packs
 *   RESTORE  the host is restored from a backup
 *   PUSH     a laptop pushes C
 *   AGAIN    A's laptop syncs A a second time
 *   TURN     the inbox turns to a new folder, in which no earlier ticket is listed
 *   GIVE_UP  B's laptop loses the host, and may say "not saved"
 *   DISK     the first lander's disk fails
 *   READER   in that lander's place, a laptop that fetches and then syncs
 *
 * A laptop stops for good once it has said "saved". Anyone else may pause anywhere, for any time.
 *
 * The host. A swap is applied only to the manifest that it was made from, so making it and applying it are one step
 * here. What a laptop has worked out before, such as a batch, may be of any age. A ticket that was ever posted may be
 * listed at any time until the inbox turns. A file counts as gone from the moment that its delete is sent.
 *
 * Left out: trees and edits, index files, lists of packs, who lands, branches other than main, and recovery. A restore
 * takes back the manifest alone, and comes before any cleanup, as docs/cleanup.md asks.
 */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define WITHIN(part, whole) (((part) & ~(whole)) == 0)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))

/* Commits. */
#define A 1
#define B 2
#define C 4

/* Requests. Each has two names for its pack, one in each epoch. */
#define SYNC_A 0
#define SYNC_B 1
#define A_AGAIN 2
#define REQUESTS 3
#define PACK(request, epoch) BIT(2 * (request) + (epoch))
#define FIRST_EPOCH (PACK(0, 0) | PACK(1, 0) | PACK(2, 0))
#define PACKS_OF(requests) (HAS(requests, 0) * 3 | HAS(requests, 1) * 12 | HAS(requests, 2) * 48)
#define OWNERS_OF(packs) (((packs) & 3) != 0 | (((packs) & 12) != 0) << 1 | (((packs) & 48) != 0) << 2)

/* What follows from the log. */
typedef Host {
  unsigned trunk : 3;   /* the head of main */
  unsigned count : 3;   /* the COUNTER there */
  unsigned review : 3;  /* the commits of all review branches */
  unsigned queued : 3;  /* the requests that have had an entry */
  unsigned decided : 3; /* those that have a verdict */
  unsigned files : 6    /* the pack that each entry names */
}

Host log;
#define REACHABLE (log.trunk | log.review)
#define QUEUE(host) (host.queued & ~host.decided)

bit floor;       /* also the epoch, since cleanup has no grace */
byte set_aside;  /* requests */
byte named;      /* the packs that merges name, and that cleanup has not joined */
byte kept;       /* the commits in the packs that pushes and merges name, joined or not */
byte stored;     /* packs */
byte uploading;  /* packs that the host has not acknowledged */
byte tickets;    /* each by its pack */
byte left_behind; /* requests that had a ticket when the inbox turned */
byte asks[REQUESTS], holds[REQUESTS]; /* the head to merge, and the commits in its pack */
byte has_base;   /* requests that build on some record */
byte lost_base;  /* those whose record the log no longer has */
bit damaged, restored, disk_failed;

/* The work that has been called saved, and that no restore has taken back. */
byte told_saved;
bit told_unsaved; /* of B */

/* A batch is the merges that one swap will carry. */
typedef Batch {
  unsigned trunk_before : 3;
  unsigned review_before : 3;
  unsigned trunk : 3;
  unsigned count : 3;
  unsigned review : 3;
  unsigned decides : 3; /* none, if there is no batch */
  unsigned merges : 3;
  unsigned aside : 3;
  unsigned epoch : 1;   /* that of its own pack, which holds the merge commit */
  unsigned swept : 1    /* cleanup has deleted that pack */
}

/* Lander n has fetched[n], the batch 2n that is on its way, and the batch 2n+1 on top of that. */
Host fetched[2], no_host;
Batch batch[4], no_batch;

inline copy_host(to, from) {
  to.trunk = from.trunk; to.count = from.count; to.review = from.review;
  to.queued = from.queued; to.decided = from.decided; to.files = from.files
}

inline copy_batch(to, from) {
  to.trunk_before = from.trunk_before; to.review_before = from.review_before;
  to.trunk = from.trunk; to.count = from.count; to.review = from.review;
  to.decides = from.decides; to.merges = from.merges; to.aside = from.aside;
  to.epoch = from.epoch; to.swept = from.swept
}

/* ---- The rules ---- */

/* An empty ticket is posted only once its pack is durable. A pack that is its own ticket can't be listed before. */
#ifdef NO_DURABLE_FIRST
#define IS_DURABLE(pack) true
#else
#define IS_DURABLE(pack) ((uploading & (pack)) == 0)
#endif

/* Its owner posts it again, in the folder that landers list by then. */
#ifdef NO_TICKET_FOLLOWS
#define TURN
#define MAY_POST(request) (!HAS(left_behind, request))
#else
#define MAY_POST(request) true
#endif

/* A pack leaves out only what the branches reach, and never what is in the queue. */
#ifdef NO_REACHABLE_ONLY
#define LEFT_OUT (REACHABLE | HAS(QUEUE(log), SYNC_A) * A)
#else
#define LEFT_OUT REACHABLE
#endif

/* A laptop says "saved" only once the log has its entry. */
#ifdef NO_SAVED_BY_LOG
#define IS_SAVED(request) ((tickets & PACKS_OF(BIT(request))) != 0)
#else
#define IS_SAVED(request) HAS(log.queued, request)
#endif

/* It says "not saved" only if it has posted no ticket, and no pack that is one is on its way. */
#ifdef NO_UPLOAD_IN_DOUBT
#define GIVE_UP
#define MAY_LAND(request) ((tickets & PACKS_OF(BIT(request))) != 0)
#else
#define MAY_LAND(request) (is_ticket || (tickets & PACKS_OF(BIT(request))) != 0)
#endif

/* A request gets at most one entry. */
#ifdef NO_ONE_ENTRY
#define IS_NEW(request) true
#else
#define IS_NEW(request) (!HAS(log.queued, request))
#endif

/* A ticket is queued only if its epoch is at least the floor. */
#ifdef NO_TICKET_FLOOR
#define CLEANUP
#define IS_ABOVE_FLOOR(epoch) true
#else
#define IS_ABOVE_FLOOR(epoch) ((epoch) >= floor)
#endif

/* A ticket is queued only in a log that has the record on which it builds. */
#ifdef NO_BASE_IN_LOG
#define RESTORE
#define HAS_BASE(request) true
#else
#define HAS_BASE(request) (!HAS(lost_base, request))
#endif

/* A batch stands only while none of its requests has a verdict, */
#ifdef NO_ONE_VERDICT
#define IS_UNDECIDED(b) true
#else
#define IS_UNDECIDED(b) ((b.decides & log.decided) == 0)
#endif

/* the branches are as it took them to be, */
#ifdef NO_RESTS_ON
#define IS_UNMOVED(b) true
#else
#define IS_UNMOVED(b) (b.merges == 0 || b.trunk_before == log.trunk && b.review_before == log.review)
#endif

/* and its own pack is not below the floor. */
#ifdef NO_BATCH_FLOOR
#define CLEANUP
#define IS_NAMEABLE(b) true
#else
#define IS_NAMEABLE(b) (b.merges == 0 || b.epoch >= floor)
#endif

/* Each entry is merged with what the batch has merged before it. */
#ifdef NO_RUNNING_BASE
#define BASE(b) b.trunk_before
#else
#define BASE(b) b.trunk
#endif

/* An entry that clashes leaves the queue for a review branch. */
#ifdef NO_REVIEW_BRANCH
#define FOR_REVIEW(request) 0
#else
#define FOR_REVIEW(request) asks[request]
#endif

/* An entry is merged only if its pack has all that it adds to the branches. */
#ifdef NO_WHOLE_PACK
#define IS_WHOLE(request, host) true
#else
#define IS_WHOLE(request, host) WITHIN(asks[request], holds[request] | host.trunk | host.review)
#endif

/* Otherwise it is set aside, and doesn't stay in the queue for good. */
#ifdef NO_SET_ASIDE
#define MAY_SET_ASIDE false
#else
#define MAY_SET_ASIDE true
#endif

/* A merger's own trouble condemns no entry. */
#ifdef NO_OWN_TROUBLE
#define DISK
#define BLAMES_ENTRY true
#else
#define BLAMES_ENTRY false
#endif

/* Cleanup keeps the packs of the entries that wait, */
#ifdef NO_KEEP_QUEUED
#define CLEANUP
#define WAITING_PACKS 0
#else
#define WAITING_PACKS (log.files & PACKS_OF(QUEUE(log)))
#endif

/* and of those that were set aside. */
#ifdef NO_KEEP_SET_ASIDE
#define CLEANUP
#define ASIDE_PACKS 0
#else
#define ASIDE_PACKS (log.files & PACKS_OF(set_aside))
#endif

/* A fetch brings the queue. */
#ifdef NO_FETCH_QUEUE
#define READER
#define TO_BRING 0
#else
#define TO_BRING QUEUE(log)
#endif

/* If an entry's pack is gone, it reads the manifest again: the entry may have been merged, and its pack joined. */
#ifdef NO_FETCH_AGAIN
#define CLEANUP
#define READER
#define READ_AGAIN 0
#else
#define READ_AGAIN REACHABLE
#endif

/* A sync is up to date only once the entries that waited as it began have their verdicts. */
#ifdef NO_EARLIER_ENTRIES
#define READER
#define TO_AWAIT 0
#else
#define TO_AWAIT QUEUE(log)
#endif

/* ---- The promises ---- */

hidden byte missing_file, missing_commit, lost_commit, wrong_count, saved_untruly, queued_twice, decided_twice;
hidden byte condemned, fetched_too_little, up_to_date_untruly, left_unsaved, left_unmerged, unsaved_untruly;
#define NEVER(broken, condition) broken = (condition); assert(!broken)

#define IS_DAMAGED(request) (damaged && (request) == SYNC_A)
#define COMMITS_OF(requests) (HAS(requests, 0) * asks[0] | HAS(requests, 1) * asks[1] | HAS(requests, 2) * asks[2])
#define HELD_BY(requests) (HAS(requests, 0) * holds[0] | HAS(requests, 1) * holds[1] | HAS(requests, 2) * holds[2])
#define SOUND(requests) ((requests) & ~(damaged << SYNC_A))

/* Saved work needs nothing more from its laptop: a branch has it, or it waits whole. */
#define IS_SAFE(request) (!HAS(told_saved, request) || IS_DAMAGED(request) || \
  WITHIN(asks[request], REACHABLE | HAS(QUEUE(log), request) * holds[request]))

inline check_promises() {
  NEVER(missing_file, !WITHIN(named | log.files & PACKS_OF(QUEUE(log) | set_aside), stored));
  NEVER(missing_commit, !WITHIN(REACHABLE, kept));
  NEVER(wrong_count, log.count != SIZE(log.trunk));
  NEVER(condemned, SOUND(set_aside) != 0);
  NEVER(saved_untruly, !(IS_SAFE(SYNC_A) && IS_SAFE(SYNC_B) && IS_SAFE(A_AGAIN)))
}

/* ---- The laptops that save work ---- */

inline upload(request) {
  pack = PACK(request, floor);
  uploading = uploading | pack
}

#define GOES_ON (request != SYNC_B || !told_unsaved)

proctype owner(byte request) {
  byte pack;
  bit is_ticket; /* the pack on its way is its own ticket */
  atomic {
    request != A_AGAIN || HAS(log.queued, SYNC_A) && !WITHIN(A, log.trunk) ->
    if
    :: request == SYNC_B -> asks[request] = B | log.trunk
    :: request == SYNC_B && HAS(log.queued, SYNC_A) -> asks[request] = B | log.trunk | A /* a copy of A's laptop */
    :: request != SYNC_B -> asks[request] = A
    fi;
    holds[request] = asks[request] & ~LEFT_OUT;
    has_base = has_base | (log.queued != 0 || log.trunk != 0) << request;
    if
    :: request == SYNC_A -> damaged = true; holds[request] = 0; printf("A's pack is damaged\n")
    :: skip
    fi;
    if
    :: is_ticket = true
    :: skip
    fi;
    upload(request);
    printf("request %d asks for %d, and packs %d\n", request, asks[request], holds[request])
  }
  do
  :: d_step { uploading & pack -> uploading = uploading & ~pack; stored = stored | pack; tickets = tickets | is_ticket * pack; is_ticket = false }
  :: d_step { GOES_ON && IS_DURABLE(pack) && !(tickets & pack) && MAY_POST(request) -> tickets = tickets | pack; printf("request %d posts a ticket\n", request) }
  :: d_step { GOES_ON && floor && pack & FIRST_EPOCH & ~uploading && !HAS(log.queued, request) -> upload(request) }
#ifdef GIVE_UP
  :: d_step { request == SYNC_B && !told_unsaved && !MAY_LAND(request) -> told_unsaved = true; printf("B's laptop says not saved\n") }
#endif
  :: atomic {
       IS_SAVED(request) ->
       printf("request %d says saved\n", request);
       told_saved = told_saved | BIT(request);
       pack = 0;
       check_promises();
       break
     }
  od
}

proctype pusher() {
  d_step {
    log.trunk = log.trunk | C;
    log.count++;
    kept = kept | C;
    printf("C is pushed\n")
  }
}

/* ---- The landers ---- */

#define MAY_QUEUE(request, epoch) \
  (tickets & PACK(request, epoch) && IS_NEW(request) && IS_ABOVE_FLOOR(epoch) && HAS_BASE(request))

inline enqueue(request, epoch) {
  printf("request %d is queued\n", request);
  NEVER(unsaved_untruly, request == SYNC_B && told_unsaved);
  NEVER(queued_twice, HAS(log.queued, request));
  log.queued = log.queued | BIT(request);
  log.files = log.files | PACK(request, epoch);
  check_promises()
}

/* Queueing takes nothing that a lander has worked out, so one process stands for all who do it. */
proctype gate() {
  do
  :: d_step { MAY_QUEUE(0, 0) -> enqueue(0, 0) }
  :: d_step { MAY_QUEUE(0, 1) -> enqueue(0, 1) }
  :: d_step { MAY_QUEUE(1, 0) -> enqueue(1, 0) }
  :: d_step { MAY_QUEUE(1, 1) -> enqueue(1, 1) }
  :: d_step { MAY_QUEUE(2, 0) -> enqueue(2, 0) }
  :: d_step { MAY_QUEUE(2, 1) -> enqueue(2, 1) }
  od
}

#define VIEW fetched[n]
#define FIRST batch[2 * n]
#define SECOND batch[2 * n + 1]
#define FRESH batch[2 * n + at]
#define IS_USABLE(request) ((VIEW.files & PACKS_OF(BIT(request)) & stored) != 0 && IS_WHOLE(request, VIEW))
#define IS_DUE(request) (HAS(QUEUE(VIEW) & ~FIRST.decides, request) && (MAY_SET_ASIDE || IS_USABLE(request)))
#define STANDS(b) (IS_UNDECIDED(b) && IS_UNMOVED(b) && IS_NAMEABLE(b))

inline decide(request) {
  FRESH.decides = FRESH.decides | BIT(request);
  if
  :: IS_USABLE(request) ->
     FRESH.merges = FRESH.merges | BIT(request);
     if
     :: FRESH.count = FRESH.count + SIZE(asks[request] & ~BASE(FRESH));
        FRESH.trunk = FRESH.trunk | asks[request]
     :: !WITHIN(asks[request], FRESH.trunk) && !WITHIN(FRESH.trunk, asks[request]) ->
        FRESH.review = FRESH.review | FOR_REVIEW(request)
     fi
  :: !IS_USABLE(request) || BLAMES_ENTRY && disk_failed && n == 0 -> FRESH.aside = FRESH.aside | BIT(request)
  fi
}

/* A batch takes any of the entries that are due, since their downloads end in any order. */
inline consider(request) {
  if
  :: IS_DUE(request) -> decide(request)
  :: skip
  fi
}

inline make_batch() {
  at = (FIRST.decides != 0);
  FRESH.trunk = (at -> FIRST.trunk : VIEW.trunk);
  FRESH.count = (at -> FIRST.count : VIEW.count);
  FRESH.review = (at -> FIRST.review : VIEW.review);
  FRESH.trunk_before = FRESH.trunk;
  FRESH.review_before = FRESH.review;
  FRESH.epoch = floor;
  if
  :: IS_DUE(0) -> decide(0); consider(1); consider(2)
  :: IS_DUE(1) -> decide(1); consider(2)
  :: IS_DUE(2) -> decide(2)
  fi;
  printf("lander %d merges %d and sets aside %d, from main %d to %d\n", n, FRESH.merges, FRESH.aside, FRESH.trunk_before, FRESH.trunk);
  at = 0;
  copy_host(VIEW, no_host)
}

inline swap_batch() {
  printf("lander %d swaps in its verdicts on %d\n", n, FIRST.decides);
  NEVER(decided_twice, (FIRST.decides & log.decided) != 0);
  if
  :: FIRST.merges != 0 ->
     NEVER(missing_file, FIRST.swept);
     NEVER(lost_commit, !WITHIN(log.trunk, FIRST.trunk) || !WITHIN(log.review, FIRST.review));
     log.trunk = FIRST.trunk;
     log.count = FIRST.count;
     log.review = FIRST.review
  :: else
  fi;
  log.decided = log.decided | FIRST.decides;
  set_aside = set_aside | FIRST.aside;
  named = named | log.files & PACKS_OF(FIRST.merges);
  kept = kept | HELD_BY(FIRST.merges);
  check_promises()
}

inline next_batch() {
  copy_batch(FIRST, SECOND);
  copy_batch(SECOND, no_batch)
}

#define IS_FREE (SECOND.decides == 0 && (n > 0 || !disk_failed || BLAMES_ENTRY))
#define HAS_WORK (IS_DUE(0) || IS_DUE(1) || IS_DUE(2))

proctype lander(bit n) {
  bit at;
  do
  :: d_step { IS_FREE && !HAS_WORK && !WITHIN(QUEUE(log), FIRST.decides | QUEUE(VIEW)) -> copy_host(VIEW, log) }
  :: atomic { IS_FREE && HAS_WORK -> make_batch() }
  :: d_step { FIRST.decides != 0 && STANDS(FIRST) -> swap_batch(); next_batch() }
  :: d_step { FIRST.decides != 0 && !STANDS(FIRST) -> next_batch() }
  od
}

/* ---- A laptop that fetches, and then syncs with no work of its own ---- */

#ifdef READER
proctype reader() {
  byte owed, has, entries;
  d_step {
    owed = COMMITS_OF(SOUND(told_saved));
    has = REACHABLE;
    entries = TO_BRING
  }
  d_step {
    has = has | HELD_BY(entries & OWNERS_OF(log.files & stored));
    has = has | (WITHIN(log.files & PACKS_OF(entries), stored) -> 0 : READ_AGAIN);
    NEVER(fetched_too_little, !restored && !WITHIN(owed, has));
    owed = COMMITS_OF(SOUND(told_saved));
    has = 0;
    entries = TO_AWAIT
  }
  d_step {
    WITHIN(entries, log.decided) ->
    NEVER(up_to_date_untruly, !restored && !WITHIN(owed, REACHABLE));
    owed = 0;
    entries = 0
  }
}
#endif

/* ---- Cleanup, and what goes wrong ---- */

#define GARBAGE (stored & FIRST_EPOCH & ~(named | WAITING_PACKS | ASIDE_PACKS))
#define SWEEP(b) b.swept = (b.merges != 0 && b.epoch == 0)

proctype cleaner() {
  d_step {
    floor = 1;
    SWEEP(batch[0]); SWEEP(batch[1]); SWEEP(batch[2]); SWEEP(batch[3]);
    printf("cleanup raises the floor\n")
  }
  do
  :: d_step { named & FIRST_EPOCH -> named = named & ~FIRST_EPOCH; printf("cleanup joins the merged packs\n") }
  :: d_step { GARBAGE != 0 -> printf("cleanup deletes %d\n", GARBAGE); stored = stored & ~GARBAGE; check_promises() }
  od
}

proctype turner() {
  d_step {
    left_behind = OWNERS_OF(tickets) & ~log.queued;
    tickets = 0;
    printf("the inbox turns\n")
  }
}

/* The landers stop when they find the log changed, and new ones take their places. The tickets stay. */
proctype restorer() {
  d_step {
    floor == 0 && (log.queued != 0 || log.trunk != 0) ->
    printf("the host is restored to its first backup\n");
    restored = true;
    lost_base = has_base;
    copy_host(log, no_host); copy_host(fetched[0], no_host); copy_host(fetched[1], no_host);
    copy_batch(batch[0], no_batch); copy_batch(batch[1], no_batch); copy_batch(batch[2], no_batch); copy_batch(batch[3], no_batch);
    set_aside = 0; named = 0; kept = 0; told_saved = 0
  }
}

init {
  atomic {
    run owner(SYNC_A); run owner(SYNC_B); run gate(); run lander(1);
#ifdef CLEANUP
    run cleaner();
#endif
#ifdef RESTORE
    run restorer();
#endif
#ifdef TURN
    run turner();
#endif
#ifdef PUSH
    run pusher();
#endif
#ifdef AGAIN
    run owner(A_AGAIN);
#endif
#ifdef READER
    run reader()
#else
    run lander(0)
#endif
  }
  do
#ifdef DISK
  :: d_step { !disk_failed && fetched[0].queued != 0 -> disk_failed = true; printf("lander 0's disk fails\n") }
#endif
  :: timeout -> break
  od;
  /* Nobody has anything left to do, and the owners have long gone. */
  NEVER(left_unsaved, !restored && !WITHIN(BIT(SYNC_A) | BIT(SYNC_B), told_saved | told_unsaved << SYNC_B));
  NEVER(left_unmerged, QUEUE(log) != 0)
}
