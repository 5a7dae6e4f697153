/*
 * Near copies: the slots of one region, as src/near/keeper.cc gives them out and a restore uses them.
 *
 * One key gets two objects in turn, and each may be removed. Two ranks restore it again and again. Each looks it up, and wants
 * that object of the keeper. It then takes a ready slot, fills one from the pool, or waits for the other rank's fill. A delivery
 * copies a slot and verifies it, in two steps. A rank may give up or die at any step, and so may the keeper. A pause is a process
 * that takes no step. The keeper may take any rank for silent, at any time, and anything may write any slot.
 *
 *   Right.   What a restore returns is all of the object that its own lookup found, whatever happens to slots.
 *   Final.   A restore that begins after a Remove or a Clear was confirmed gives no object that it took.
 *   Useful.  A delivery fails only if a slot has been damaged, or its rank was taken for silent.
 *   Mended.  A slot that is reported damaged serves no later want.
 *   Awake.   Nobody waits for a fill that the keeper no longer expects.
 */

mtype = {
  NONE,
  VERIFIES_DELIVERED,  /* safeguard: a delivery verifies the bytes that it has copied, and not the slot beforehand */
  OWN_CHECKSUM,        /* safeguard: against the checksum from its own lookup, and not one that came with the slot */
  LOOKS_UP_ITSELF,     /* safeguard: each restore asks the pool which object the key has */
  NAMED_BY_OBJECT,     /* safeguard: a slot serves only those who want its very object */
  WAITS_FOR_READERS,   /* safeguard: a slot is not used again while a rank that is not silent pins it */
  WAITS_FOR_FILLER,    /* safeguard: nor until its filler has released it or has died, however long that one is silent */
  STOPS_THEN_RELEASES, /* safeguard: a filler that gives up releases its slot only when its transfers have stopped */
  READY_IF_FILLED,     /* safeguard: a rank is told that a slot is ready only once it is filled */
  UNNAMES_ABANDONED,   /* safeguard: a slot whose filler gives up serves nobody */
  PASSES_FILL_ON,      /* safeguard: and those who waited for it want again */
  DROPS_DAMAGED,       /* safeguard: a slot that a rank finds damaged loses its name */
  STOPS_AT_RELEASE,    /* safeguard: a rank ignores news of a slot that an earlier call has released */
  FORGETS_KEEPER       /* safeguard: and does not look for a dead keeper's slots in the next one's memory */
};
mtype:phase = { IDLE, FOUND, ASKED, FILLING, READY, CHECKED };

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

#define TORN 3
#define NO_SLOT 2
#define NOBODY 2

/* The pool. Objects are numbered from 1. */
byte shown, published, removed;
bool damage_done;

typedef Slot {
  byte name;    /* The object for which a want finds it, or zero. */
  byte bytes;
  byte filler = NOBODY;
  bool stray    /* A transfer that has lost this slot may yet write it. */
};
Slot slots[2];

typedef Rank {
  mtype:phase at = IDLE;
  byte floor;   /* For Final only: what had been removed when its call began. */
  byte object;
  byte place = NO_SLOT;
  /* Notes on their way. A connection keeps their order: a filled, a release, and then the next call's want. */
  bool filled_sent, release_sent, damaged_sent, want_sent;
  byte news = NO_SLOT;
  bool news_is_fill, news_is_old;
  /* What the keeper holds for it. */
  byte pin = NO_SLOT;
  byte pinned_for;
  bool waiting, orphaned, was_silent
};
Rank ranks[2];

#define R ranks[r]
#define OTHER ranks[1 - r]
#define PINNED(s) (ranks[0].pin == s || ranks[1].pin == s)
#define FREE(s) (slots[s].filler == NOBODY && (!PINNED(s) || !ON(WAITS_FOR_READERS)))
#define SERVES(s, object) (slots[s].name == object || (slots[s].name && !ON(NAMED_BY_OBJECT)))

inline EndCall(r) {
  R.release_sent = R.release_sent || (R.at != FOUND && !R.want_sent);
  R.want_sent = false; R.at = IDLE; R.object = 0; R.floor = 0; R.place = NO_SLOT;
  R.news_is_old = R.news != NO_SLOT
}

/* ---- The keeper ---- */

inline Tell(s, fill) { R.news = s; R.news_is_fill = fill; R.news_is_old = R.release_sent }

inline Unname(s) {
  slots[s].name = 0;
  OTHER.orphaned = OTHER.orphaned || (OTHER.waiting && OTHER.pin == s && ON(PASSES_FILL_ON))
}

inline Unpin(r) { R.pin = NO_SLOT; R.pinned_for = 0; R.waiting = false; R.orphaned = false }

inline Release() {
  if
  :: R.pin != NO_SLOT && slots[R.pin].filler == r ->
     slots[R.pin].filler = NOBODY;
     if :: ON(UNNAMES_ABANDONED) -> Unname(R.pin) :: else -> OTHER.orphaned = OTHER.waiting fi
  :: R.pin != NO_SLOT && slots[R.pin].filler == NOBODY && R.damaged_sent ->
     if :: ON(DROPS_DAMAGED) -> Unname(R.pin) :: else fi;
     assert(!slots[R.pin].name) /* Mended */
  :: else
  fi;
  Unpin(r); R.release_sent = false; R.damaged_sent = false; R.was_silent = false
}

#define WANTS (R.news == NO_SLOT && (R.orphaned || (R.want_sent && !R.release_sent)))
#define WANTED (R.orphaned -> R.pinned_for : R.object)

inline Pin(s) {
  R.pinned_for = WANTED; R.want_sent = R.want_sent && R.orphaned; R.orphaned = false; R.waiting = false; R.pin = s
}

#define KEEPER(s) \
  :: d_step { WANTS && SERVES(s, WANTED) -> Pin(s); R.waiting = true } \
  :: d_step { WANTS && !SERVES(0, WANTED) && !SERVES(1, WANTED) && FREE(s) -> \
              Pin(s); slots[s].name = R.pinned_for; slots[s].filler = r; Tell(s, true) } \
  :: d_step { R.waiting && !R.orphaned && R.pin == s && R.news == NO_SLOT && slots[s].name && \
              (slots[s].filler == NOBODY || !ON(READY_IF_FILLED)) -> R.waiting = false; Tell(s, false) } \
  :: d_step { R.waiting && !R.orphaned && R.pin == s && !slots[s].name && slots[s].filler != NOBODY -> assert(false) /* Awake */ } \
  /* It takes the rank for silent. */ \
  :: d_step { R.pin == s && slots[s].filler == r && slots[s].name -> \
              Unname(s); slots[s].filler = (ON(WAITS_FOR_FILLER) -> r : NOBODY); \
              R.pin = (ON(WAITS_FOR_FILLER) -> s : NO_SLOT); R.was_silent = !ON(WAITS_FOR_FILLER) } \
  :: d_step { R.pin == s && slots[s].filler != r -> Unpin(r); R.was_silent = true }

/* ---- A rank ---- */

#define EXPECTED (ON(OWN_CHECKSUM) -> R.object : slots[R.place].name)

active [2] proctype RankAndItsKeeper() {
  byte r = _pid;
  do
  :: d_step { R.at == IDLE && shown -> R.floor = removed; R.object = shown; R.at = FOUND }
  :: d_step { R.at == IDLE && slots[0].name && !ON(LOOKS_UP_ITSELF) -> R.floor = removed; R.object = slots[0].name; R.at = FOUND }
  :: d_step { R.at == FOUND -> R.at = ASKED; R.want_sent = true }
  :: d_step { R.news != NO_SLOT ->
              if
              :: R.at == ASKED && (!R.news_is_old || !ON(STOPS_AT_RELEASE)) ->
                 R.place = R.news; R.at = (R.news_is_fill -> FILLING : READY);
                 assert((R.pin == R.place && !R.release_sent) || R.was_silent) /* Useful */
              :: else
              fi;
              R.news = NO_SLOT; R.news_is_fill = false; R.news_is_old = false }
  /* Its own read lands in the slot: a part, or the rest. */
  :: d_step { R.at == FILLING -> slots[R.place].bytes = TORN }
  :: d_step { R.at == FILLING -> slots[R.place].bytes = R.object; R.filled_sent = true; R.at = READY }
  /* The delivery. After a bad one it reads the pieces, as if there were no near copies. */
  :: d_step { R.at == READY && !ON(VERIFIES_DELIVERED) && slots[R.place].bytes == R.object -> R.at = CHECKED }
  :: d_step { R.at == CHECKED || (R.at == READY && ON(VERIFIES_DELIVERED) && slots[R.place].bytes == EXPECTED) ->
              assert(slots[R.place].bytes == R.object); /* Right */
              assert(R.object > R.floor); /* Final */
              EndCall(r) }
  :: d_step { R.at == READY && slots[R.place].bytes != EXPECTED && ON(OWN_CHECKSUM) ->
              assert(damage_done || R.was_silent); /* Useful */
              EndCall(r); R.damaged_sent = true }
  /* It gives up, dies, or has waited long enough and reads directly. The end of its connection is a release. */
  :: d_step { R.at != IDLE ->
              if :: R.at == FILLING && !ON(STOPS_THEN_RELEASES) -> slots[R.place].stray = true :: else fi;
              EndCall(r) }

  KEEPER(0) KEEPER(1)
  :: d_step { R.filled_sent ->
              R.filled_sent = false;
              if :: R.pin != NO_SLOT && slots[R.pin].filler == r -> slots[R.pin].filler = NOBODY :: else fi }
  :: d_step { R.release_sent && !R.filled_sent -> Release() }
  od
}

/* A rank that has a slot goes on in the old memory, which nobody else gets. So here it only leaves. */
inline Rejoin(r) {
  if
  :: R.at == ASKED -> R.at = FOUND
  :: R.place != NO_SLOT && ON(FORGETS_KEEPER) -> EndCall(r)
  :: else
  fi;
  Unpin(r); R.was_silent = false;
  R.want_sent = false; R.filled_sent = false; R.release_sent = false; R.damaged_sent = false;
  R.news = NO_SLOT; R.news_is_fill = false; R.news_is_old = false
}

inline Wipe(s) { slots[s].name = 0; slots[s].bytes = 0; slots[s].filler = NOBODY; slots[s].stray = false }

#define MEMORY(s) \
  :: d_step { slots[s].stray -> slots[s].bytes = TORN; slots[s].stray = false } \
  :: d_step { slots[s].bytes = TORN; damage_done = true } \
  :: d_step { slots[s].bytes = 1; damage_done = true }

active proctype PoolAndMemory() {
  do
  :: d_step { !shown && published < 2 -> published++; shown = published }
  :: d_step { shown -> removed = shown; shown = 0 }
  MEMORY(0) MEMORY(1)
  /* The keeper dies, and the next has new memory. */
  :: d_step { Wipe(0); Wipe(1); Rejoin(0); Rejoin(1); damage_done = false }
  od
}
