/*
 * A model of how the bytes of a FILE cell reach a host, for the Spin model checker. docs/inside/protocol.md has the rules in
 * words, and .ci/model runs it. As in queue.pml, each name that starts with NO_ takes one rule out.
 *
 * The world. A laptop whose rows are saved has one file to send. Its shipment is a list and a piece, and it may
 * need two names for it. The laptop may be switched off at any step, and then goes on with the plan that it kept.
 * A lander names what tickets ask for, however old. Two cleanups run with no grace. The laptop may also have left the
 * file on a carrier, which may be lost at any time. These names add to the world:
 *
 *   RESTORE  while the laptop is off, the host goes back to a backup from before the upload
 *   LOST     the host's log is lost, though a swap may still be made, and a recovery starts a new one.
 *            This world has one cleanup, and no carrier or cache
 *
 * The host. A swap is applied only to the manifest that it was made from, so making it and applying it are one step.
 * An upload or a delete may arrive at any later time, even after its sender has gone.
 *
 * Left out: rows, the log's other records, receipts, and the files that a recovery takes on.
 */

#define NAMES 2
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)

/* The parts of a shipment. */
#define LIST 1
#define PIECE 2
#define WHOLE 3

/* The manifest. */
byte floor;      /* also the epoch, since cleanup has no grace */
byte named;      /* shipments */
byte swaps;      /* only cleanup's are counted */
bit log_lost, recovered;

byte epoch_of[NAMES];
byte stored[NAMES], on_the_way[NAMES]; /* parts */
byte tickets, marks; /* shipments */

/* The laptop. Its plan is the last of the names that it has used. */
byte used;
bit planned, is_off, on_carrier, told_saved;
bit has_file = 1;
#define PLAN (used - 1)

#define IS_WHOLE_IF_NAMED(s) (!HAS(named, s) || stored[s] == WHOLE)
#define named_files_exist (IS_WHOLE_IF_NAMED(0) && IS_WHOLE_IF_NAMED(1))
#define saved_files_are_named (!told_saved || named != 0)
#define no_file_is_lost (has_file || on_carrier || named != 0)

active proctype promises() {
  bool files_exist, saved_is_named, nothing_is_lost;
  atomic {
    !(named_files_exist && saved_files_are_named && no_file_is_lost) ->
    files_exist = named_files_exist; saved_is_named = saved_files_are_named; nothing_is_lost = no_file_is_lost;
    assert(files_exist); assert(saved_is_named); assert(nothing_is_lost)
  }
}

#ifdef NO_WHOLE_FIRST
#define MAY_BE_NAMED(s) ((stored[s] | on_the_way[s]) == WHOLE)
#else
#define MAY_BE_NAMED(s) (stored[s] == WHOLE)
#endif

#ifdef NO_OWNER_FLOOR
#define OWNER_MAY_NAME(s) true
#else
#define OWNER_MAY_NAME(s) (epoch_of[s] >= floor)
#endif

#ifdef NO_LANDER_FLOOR
#define LANDER_MAY_NAME(s) true
#else
#define LANDER_MAY_NAME(s) (epoch_of[s] >= floor)
#endif

#ifdef NO_LOOK_AGAIN
#define RESTORE
#define TRUSTS_ITS_MEMORY true
#else
#define TRUSTS_ITS_MEMORY false
#endif

#ifdef NO_MARK_FIRST
#define LOST
#define MARKED(set) 0
#else
#define MARKED(set) (set)
#endif

#ifdef NO_SWAP_AFTER_MARK
#define LOST
#define ONE_SWAP 0
#else
#define ONE_SWAP 1
#endif

#ifdef NO_SAME_IDENTITY
#define LOST
#define IS_SAME_HOST true
#else
#define IS_SAME_HOST (was_recovered == recovered)
#endif

#ifdef NO_HOLD_UNTIL_HOME
#define MAY_DROP (told_saved || on_carrier)
#else
#define MAY_DROP told_saved
#endif

#ifdef LOST
#define DISKS 0
#define CLEANUPS 1
#else
#define DISKS 1
#define CLEANUPS 2
#endif

inline choose_name() {
  atomic {
    used < NAMES;
    epoch_of[used] = floor;
    used++;
    planned = 1;
    was_whole = 0
  }
}

inline upload(part) {
  atomic { !(stored[PLAN] & part) && !(on_the_way[PLAN] & part) -> on_the_way[PLAN] = on_the_way[PLAN] | part }
}

active proctype laptop() {
  bit was_whole;
start:
  if
  :: named != 0 -> goto done
  :: named == 0 && planned && TRUSTS_ITS_MEMORY && was_whole -> goto naming
  :: named == 0 && planned -> goto uploading
  :: named == 0 && !planned && has_file -> choose_name(); goto uploading
  fi;
uploading:
  do
  :: upload(LIST)
  :: atomic { stored[PLAN] == LIST && on_the_way[PLAN] == 0 -> upload(PIECE) }
  :: atomic { MAY_BE_NAMED(PLAN) -> was_whole = 1 }; goto naming
  :: atomic { epoch_of[PLAN] < floor -> planned = 0 }; goto start
  :: goto off
  od;
naming:
#ifdef NO_SAVED_LAST
  told_saved = 1;
#endif
  do
  :: tickets = tickets | BIT(PLAN)
  :: atomic { !HAS(named, PLAN) && OWNER_MAY_NAME(PLAN) -> named = named | BIT(PLAN) }
  :: HAS(named, PLAN) -> goto done
  :: atomic { !HAS(named, PLAN) && !OWNER_MAY_NAME(PLAN) -> planned = 0 };
#ifdef NO_NEW_NAME
     atomic { epoch_of[PLAN] = floor; planned = 1 };
#endif
     goto start
  :: goto off
  od;
off:
  is_off = 1;
  is_off = 0;
  goto start;
done:
  told_saved = 1
}

/* The laptop's cache, and its sync with a carrier. */
active [DISKS] proctype disk() {
  if
  :: on_carrier = 1
  :: skip
  fi;
  do
  :: atomic { MAY_DROP -> has_file = 0 }
  :: on_carrier = 0
  od
}

inline arrive(s, part) {
  d_step { (on_the_way[s] & part) -> on_the_way[s] = on_the_way[s] & ~part; stored[s] = stored[s] | part }
}

inline arrivals(s) {
  if
  :: arrive(s, LIST)
  :: arrive(s, PIECE)
  fi
}

active proctype network() {
  do
  :: arrivals(0)
  :: arrivals(1)
  od
}

inline take_ticket(s) {
  d_step { HAS(tickets, s) && LANDER_MAY_NAME(s) -> named = named | BIT(s) }
}

active proctype lander() {
  do
  :: take_ticket(0)
  :: take_ticket(1)
  od
}

#ifdef NO_KEEP_NAMED
#define IS_KEPT(s) false
#else
#define IS_KEPT(s) HAS(named, s)
#endif

#define DOOMED(s, fence) ((stored[s] != 0 && epoch_of[s] < (fence) && !IS_KEPT(s)) << (s))

inline delete(s) {
  if
  :: HAS(doomed, s) -> stored[s] = stored[s] & LIST; stored[s] = 0
  :: else
  fi
}

active [CLEANUPS] proctype cleanup() {
  byte doomed;
  bit was_recovered;
#ifdef NO_FENCE_FIRST
  doomed = DOOMED(0, floor + 1) | DOOMED(1, floor + 1);
#else
  atomic { !log_lost -> floor++ };
  atomic { !log_lost -> doomed = DOOMED(0, floor) | DOOMED(1, floor); was_recovered = recovered };
#endif
#ifdef LOST
  marks = marks | MARKED(doomed);
  atomic { doomed != 0 && IS_SAME_HOST -> swaps = swaps + ONE_SWAP };
#endif
  delete(0);
  delete(1)
}

#ifdef LOST
#define FOUND_WHOLE(s) ((stored[s] == WHOLE) << (s))

/* A swap that names a shipment also makes the recovery start again. A marked one is never among the named. */
active proctype recovery() {
  byte strays, seen_swaps, seen_named;
  log_lost = 1;
  do
  :: atomic { seen_swaps = swaps; seen_named = named };
     strays = FOUND_WHOLE(0) | FOUND_WHOLE(1);
     strays = strays & ~marks;
     atomic {
       if
       :: swaps == seen_swaps && named == seen_named -> named = strays; floor++; log_lost = 0; recovered = 1; break
       :: else
       fi
     }
  od
}
#endif

#ifdef RESTORE
/* The backup has the same manifest, so nothing tells the laptop. */
active proctype restore() {
  atomic {
    is_off && named == 0 && floor == 0 ->
    tickets = 0;
    stored[0] = 0
  }
}
#endif
