/*
 * The slots of the buffers that a host's processes share, as keeper.cc and slot_reads.cc in src/client/sharing use them.
 *
 * One key gets two objects in turn, and each may be removed. Two ranks restore it again and again: each looks it up, tells the
 * keeper which object it wants, and copies that out of a slot. A rank may give up or die at any step, and so may the keeper.
 * A pause is a process that takes no step. A fetch may write its slot until it has ended, even after it was cancelled.
 *
 *   Right.  What a rank copies is all of the object that its own lookup found. No checksum is taken of the copy.
 *   Final.  A restore that begins after a Remove or a Clear was confirmed gives no object that it took.
 */

mtype = {
  NONE,
  WAITS_FOR_FETCH,   /* safeguard: a slot is not used again until its fetch has ended, though nobody wants it */
  WAITS_FOR_RANKS,   /* safeguard: nor until each rank has released it or has died, however long that one is silent */
  READY_IF_VERIFIED, /* safeguard: a rank hears of a slot only once its fetch has succeeded */
  STOPS_AT_RELEASE,  /* safeguard: a rank ignores news of a slot that an earlier call has released */
  FORGETS_KEEPER,    /* safeguard: and forgets a dead keeper's slots before it takes the next one's memory */
  LOOKS_UP_ITSELF,   /* safeguard: each restore asks the pool which object the key has */
  NAMED_BY_OBJECT,   /* safeguard: a slot serves only those who want its very object */
  FETCHES_THAT_ONE   /* safeguard: a fetch fails if the key has another object by then */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

#define TORN 3
#define NO_SLOT 2

/* The pool. Objects are numbered from 1. */
byte shown, published, removed;

typedef Slot {
  byte name;    /* The object for which a want finds it, or zero. */
  byte bytes;
  byte fetch;   /* The object that a fetch is writing, or zero. */
  bool ready
};
Slot slots[2];

typedef Rank {
  byte floor;   /* For Final only: what had been removed when its call began. */
  byte object;  /* Zero between calls. */
  bool wanted;
  byte place = NO_SLOT;
  /* Notes on their way. A connection keeps their order, so a want does not pass a release. */
  bool want_sent, release_sent;
  byte news = NO_SLOT;
  bool news_is_old;
  /* What the keeper holds for it. */
  byte pin = NO_SLOT;
  bool told
};
Rank ranks[2];

#define R ranks[r]
#define PINNED(s) (ranks[0].pin == s || ranks[1].pin == s)
#define FREE(s) ((!slots[s].fetch || !ON(WAITS_FOR_FETCH)) && (!PINNED(s) || !ON(WAITS_FOR_RANKS)))
#define SERVES(s) (slots[s].name == R.object || (slots[s].name && !ON(NAMED_BY_OBJECT)))

/* A fetch whose slot was taken from it goes on writing there. */
bool stray[2];

inline EndCall() {
  R.release_sent = R.release_sent || (R.wanted && !R.want_sent);
  R.want_sent = false; R.wanted = false; R.object = 0; R.floor = 0; R.place = NO_SLOT;
  R.news_is_old = R.news != NO_SLOT
}

inline Take(s) {
  stray[s] = stray[s] || slots[s].fetch;
  slots[s].name = R.object; slots[s].fetch = R.object; slots[s].ready = false; slots[s].bytes = TORN
}

inline Pin(s) { R.want_sent = false; R.pin = s; R.told = false }

#define WANT_ARRIVES (R.want_sent && !R.release_sent)
#define KEEPER(s) \
  :: d_step { WANT_ARRIVES && SERVES(s) -> Pin(s) } \
  :: d_step { WANT_ARRIVES && !SERVES(0) && !SERVES(1) && FREE(s) -> Take(s); Pin(s) } \
  :: d_step { R.pin == s && !R.told && R.news == NO_SLOT && (slots[s].ready || !ON(READY_IF_VERIFIED)) -> \
              R.told = true; R.news = s; R.news_is_old = R.release_sent }

active [2] proctype RankAndItsKeeper() {
  byte r = _pid;
  do
  :: d_step { !R.object && shown -> R.floor = removed; R.object = shown }
  :: d_step { !R.object && slots[0].name && !ON(LOOKS_UP_ITSELF) -> R.floor = removed; R.object = slots[0].name }
  :: d_step { R.object && !R.wanted -> R.wanted = true; R.want_sent = true }
  :: d_step { R.news != NO_SLOT ->
              R.place = (R.wanted && (!R.news_is_old || !ON(STOPS_AT_RELEASE)) -> R.news : R.place);
              R.news = NO_SLOT; R.news_is_old = false }
  /* It copies a part. A whole copy is many of these steps, and then the call ends. */
  :: d_step { R.place != NO_SLOT ->
              assert(slots[R.place].bytes == R.object); /* Right */
              assert(R.object > R.floor) /* Final */ }
  /* It has finished, given up or died. The end of its connection is a release. */
  :: d_step { R.object -> EndCall() }

  KEEPER(0) KEEPER(1)
  :: d_step { R.release_sent -> R.release_sent = false; R.pin = NO_SLOT; R.told = false }
  od
}

inline Rejoin(r) {
  R.place = (ON(FORGETS_KEEPER) -> NO_SLOT : R.place);
  R.wanted = false; R.want_sent = false; R.release_sent = false;
  R.news = NO_SLOT; R.news_is_old = false; R.pin = NO_SLOT; R.told = false
}

inline Wipe(s) { slots[s].name = 0; slots[s].bytes = 0; slots[s].fetch = 0; slots[s].ready = false }

/* A fetch succeeds, is cancelled, or ends without its object. */
#define FETCH(s) \
  :: d_step { slots[s].fetch && slots[s].name -> \
              slots[s].bytes = (shown && !ON(FETCHES_THAT_ONE) -> shown : slots[s].fetch); \
              slots[s].ready = true; slots[s].fetch = 0 } \
  :: d_step { slots[s].fetch && !PINNED(s) -> slots[s].name = 0 } \
  :: d_step { slots[s].fetch -> slots[s].name = 0; slots[s].fetch = 0 } \
  :: d_step { stray[s] -> slots[s].bytes = TORN; stray[s] = false }

active proctype PoolAndFetches() {
  do
  :: d_step { !shown && published < 2 -> published++; shown = published }
  :: d_step { shown -> removed = shown; shown = 0 }
  FETCH(0) FETCH(1)
  /* The keeper dies, and another process makes new memory. Nobody writes the old any more. */
  :: d_step { Wipe(0); Wipe(1); Rejoin(0); Rejoin(1) }
  od
}
