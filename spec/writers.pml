/*
 * Writers that share a prompt out (docs/runs.md), as src/client/publish_call.cc claims and src/meta/leader/writes/claims.cc grants.
 *
 * Each writer claims its keys in order, a window at a time, and passes over those that its rival has. A key stands for a run: runs.pml
 * shows that overlapping runs do no harm. Time passes in beats. Every claim is renewed on each, and lapses when two renewals in a row
 * are lost. Either writer may die, and either may give a claim back to join its rival's group.
 *
 *   Single.    No key is stored twice.
 *   Steady.    One lost renewal costs no claim.
 *   Shared.    A writer with no claim of its own is never kept from its next key.
 *   Complete.  When nothing more can happen, each living writer has a result for every key, and all are stored unless it lost a claim.
 */

mtype = {
  NONE,
  PASSES_OVER,         /* safeguard: a key that a rival has takes no room in the window */
  ASKS_AGAIN,          /* safeguard: but is asked for until it has a result */
  PUBLISHES_ALONE,     /* safeguard: a Put that is sealed waits for no key that a rival has */
  CLAIMS_LAPSE,        /* safeguard: a dead writer's claims end */
  TWO_RENEWALS,        /* safeguard: a term holds two beats */
  PUBLISH_NEEDS_CLAIM  /* safeguard: only a live claim is published */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

#define KEYS 3
#define WINDOW 2
#define TERM (ON(TWO_RENEWALS) -> 2 : 1)
#define NOBODY 2

/* What a writer knows of a key. */
#define UNOPENED 0
#define ASKING 1
#define WAITING 2
#define HOLDING 3
#define ENDED 4

typedef Writer {
  byte put[KEYS];
  bool dead, gave_back, refused
};
Writer writers[2];

/* The leader. */
byte owner[KEYS] = NOBODY;
byte missed[KEYS]; /* Renewals in a row. */
bool stored[KEYS];

byte losses;
bool calm; /* No more faults, so that none can end a deadlock. */
hidden byte k;

#define me writers[_pid]
#define rival writers[1 - _pid]
#define COUNT(state) ((me.put[0] == state) + (me.put[1] == state) + (me.put[2] == state))
#define HAS_ROOM (COUNT(ASKING) + COUNT(HOLDING) + (ON(PASSES_OVER) -> 0 : COUNT(WAITING)) < WINDOW)
#define OWNS_ANY (owner[0] == _pid || owner[1] == _pid || owner[2] == _pid)

inline EndClaim(key) { owner[key] = NOBODY; missed[key] = 0 }

inline Answer(key) {
  if
  :: stored[key] -> me.put[key] = ENDED
  :: !stored[key] && owner[key] == NOBODY -> owner[key] = _pid; me.put[key] = HOLDING
  :: else -> me.put[key] = WAITING
  fi;
  assert(HAS_ROOM || COUNT(ASKING) + COUNT(HOLDING) > 0) /* Shared */
}

inline Publish(key) {
  assert(!stored[key]); /* Single */
  stored[key] = 1; me.put[key] = ENDED;
  if :: owner[key] == _pid -> EndClaim(key) :: else fi
}

inline Beat(heard) {
  for (k : 0 .. KEYS - 1) {
    if
    :: owner[k] == _pid && heard -> missed[k] = 0
    :: owner[k] == _pid && !heard ->
       missed[k]++;
       if :: missed[k] == TERM -> assert(me.dead || losses > 1); /* Steady */ EndClaim(k) :: else fi
    :: else
    fi
  };
  skip
}

#define LATE(key) (owner[key] == _pid && missed[key] > 0)
#define PUT(key, earlier) \
  :: d_step { !me.dead && me.put[key] == UNOPENED && earlier != UNOPENED && HAS_ROOM -> me.put[key] = ASKING } \
  :: d_step { !me.dead && (me.put[key] == ASKING || (me.put[key] == WAITING && owner[key] == NOBODY && ON(ASKS_AGAIN))) -> Answer(key) } \
  :: d_step { !me.dead && me.put[key] == HOLDING && (owner[key] == _pid || !ON(PUBLISH_NEEDS_CLAIM)) && \
              (COUNT(WAITING) == 0 || ON(PUBLISHES_ALONE)) -> Publish(key) } \
  :: d_step { !me.dead && me.put[key] == HOLDING && owner[key] != _pid -> me.put[key] = ASKING } \
  :: d_step { !me.dead && me.put[key] == HOLDING && owner[key] != _pid -> me.put[key] = ENDED; me.refused = 1 } \
  :: d_step { !me.dead && me.put[key] == HOLDING && owner[key] == _pid && !calm && !me.gave_back -> \
              me.gave_back = 1; me.put[key] = ASKING; EndClaim(key) }

active [2] proctype Publisher() {
  do
  PUT(0, ENDED) PUT(1, me.put[0]) PUT(2, me.put[1])
  :: d_step { !me.dead && (LATE(0) || LATE(1) || LATE(2)) -> Beat(true) }
  :: d_step { !me.dead && !calm && OWNS_ANY && losses < 2 -> losses++; Beat(false) }
  :: d_step { me.dead && OWNS_ANY && ON(CLAIMS_LAPSE) -> Beat(false) }
  :: d_step { !me.dead && !calm && !rival.dead -> me.dead = 1 }
  :: d_step { !calm -> calm = 1 }
  :: timeout -> /* Complete */
     assert(me.dead || (COUNT(ENDED) == KEYS && (me.refused || (stored[0] && stored[1] && stored[2]))))
  od
}
