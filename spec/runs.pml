/*
 * Runs (docs/runs.md), as claims.cc, publish.cc, remove.cc and inventories.cc in src/meta/leader treat them.
 *
 * There is one index, as in publish.pml, and its bars are never lost, as remove.pml shows. Each ticket is for any set of the keys,
 * so runs overlap in every way, and a set of one is a plain object. Once an object has been published, an inventory may offer it
 * with its whole list at any time, for ever. An object may be hidden and shown again, as one is that is held, or whose holders
 * are away or lost. A member that loses its key gets no bar here, as when a shard has no room for more.
 *
 *   Single.   A key is live in at most one object and one claim.
 *   Winner.   No publish replaces an object that readers can see.
 *   Final.    Once a key's Remove is confirmed, no Put that was published before the Remove began is seen under that key.
 *   Spared.   A key leaves an object only for its own sake: it was removed, or is in another object, or the whole was evicted.
 *   Younger.  After an offer, each of its keys that is not barred is live in that object or a younger one. No publish replaces a younger one.
 */

mtype = {
  NONE,
  CLAIM_MINDS_EACH,   /* safeguard: a claim waits for a claim on any of its keys, not only the first */
  CLAIM_TAKES_NONE,   /* safeguard: and leaves each with the hidden object that has it */
  PUBLISH_MINDS_EACH, /* safeguard: a publish is rejected if any of its keys can be read by then */
  PUBLISH_DISPLACES,  /* safeguard: and otherwise takes each from the hidden object that has it */
  PUBLISH_TAKES_OWN,  /* safeguard: but leaves that its other members */
  DOUBT_OF_EACH,      /* safeguard: a writer in doubt is refused each key that has been given a cutoff */
  REMOVE_ENDS_CLAIM,  /* safeguard: a Remove ends an earlier claim that has its key in any place */
  REMOVE_TAKES_ONE,   /* safeguard: a Remove leaves the other members */
  BAR_OF_EACH,        /* safeguard: adoption applies the bar of each member */
  ADOPTS_THE_REST,    /* safeguard: and adopts the members that are neither barred nor superseded */
  YOUNGER_OF_EACH,    /* safeguard: the younger object wins each key */
  ADOPTION_DISPLACES  /* safeguard: and the older one loses it */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

#ifndef RUN_KEYS
#define RUN_KEYS 2
#endif
#define OBJECTS 3
#define BIT(key) (1 << (key))
#define FIRST(set) ((set) & (256 - (set)))
#define MINDED(set, safeguard) (ON(safeguard) -> (set) : FIRST(set))
#define EACH_KEY for (k : 0 .. RUN_KEYS - 1)
#define EACH_OBJECT for (o : 1 .. OBJECTS)

/* Objects are numbered by their tickets, from 1. Sets of keys are bits. A cutoff is the next ticket's number. */
byte tickets;
byte list[OBJECTS + 1];
byte retries[OBJECTS + 1]; /* The published object of which its writer was in doubt, if any. */
bool published[OBJECTS + 1];
byte given[RUN_KEYS]; /* The latest cutoff. */
byte bar[RUN_KEYS];

/* The index, and the leader's claims. */
byte live[OBJECTS + 1];
bool hides[OBJECTS + 1];
bool claimed[OBJECTS + 1];

hidden byte k, o, set, seen, busy, dead;

inline Survey() {
  seen = 0; busy = 0;
  EACH_OBJECT { seen = seen | (hides[o] -> 0 : live[o]); busy = busy | (claimed[o] -> list[o] : 0) }
}

inline Check() {
  seen = 0; busy = 0;
  EACH_OBJECT {
    assert(!(seen & live[o]) && !(claimed[o] && (busy & list[o]))); /* Single */
    seen = seen | live[o]; busy = busy | (claimed[o] -> list[o] : 0);
    hides[o] = hides[o] && live[o];
    EACH_KEY { assert(!(live[o] & BIT(k)) || (retries[o] -> retries[o] : o) >= bar[k]) } /* Final */
  }
  skip
}

/* Object o is left with those keys. It may lose only the ones that are taken. */
inline Leave(rest, taken) {
  set = rest;
  assert(!(live[o] & ~set & ~(taken))); /* Spared */
  live[o] = set
}

inline Claim(keys, doubted) {
  Survey();
  dead = 0;
  EACH_KEY { dead = dead | (doubted && doubted < given[k] -> BIT(k) : 0) }
  if
  :: !(keys & seen) && !(MINDED(keys, CLAIM_MINDS_EACH) & busy) && !(MINDED(keys, DOUBT_OF_EACH) & dead) ->
     tickets++; list[tickets] = keys; retries[tickets] = doubted; claimed[tickets] = true;
     EACH_OBJECT { Leave(live[o] & (ON(CLAIM_TAKES_NONE) -> 255 : ~keys), 0) }
  :: else
  fi
}

inline Publish(object) {
  Survey();
  claimed[object] = false;
  if
  :: !(MINDED(list[object], PUBLISH_MINDS_EACH) & seen) ->
     assert(!(list[object] & seen)); /* Winner */
     EACH_OBJECT {
       dead = (ON(PUBLISH_DISPLACES) -> live[o] & list[object] : 0);
       assert(!dead || o < object); /* Younger */
       Leave((dead && !ON(PUBLISH_TAKES_OWN) -> 0 : live[o] & ~dead), list[object])
     }
     live[object] = list[object]; published[object] = true
  :: else
  fi
}

inline Remove(key) {
  EACH_OBJECT {
    set = live[o];
    if :: o < given[key] && (live[o] & BIT(key)) -> live[o] = (ON(REMOVE_TAKES_ONE) -> live[o] & ~BIT(key) : 0) :: else fi;
    assert((set | BIT(key)) == (live[o] | BIT(key))); /* Spared */
    claimed[o] = claimed[o] && !(o < given[key] && (MINDED(list[o], REMOVE_ENDS_CLAIM) & BIT(key)))
  }
  bar[key] = given[key]
}

/* A further replica of an object that the index has changes no key. */
inline Offer(object) {
  dead = 0;
  EACH_KEY { dead = dead | (object < bar[k] -> BIT(k) & MINDED(list[object], BAR_OF_EACH) : 0) }
  EACH_OBJECT { dead = dead | (o > object -> live[o] & MINDED(list[object], YOUNGER_OF_EACH) : 0) }
  set = (dead && !ON(ADOPTS_THE_REST) -> 0 : list[object] & ~dead);
  EACH_OBJECT { live[o] = live[o] & (ON(ADOPTION_DISPLACES) -> ~set : 255) }
  live[object] = set;

  seen = 0;
  EACH_OBJECT { seen = seen | (o >= object -> live[o] : 0); assert(o <= object || !(set & before[o])) } /* Younger */
  EACH_KEY { assert(!(list[object] & BIT(k)) || object < bar[k] || (seen & BIT(k))) }                    /* Younger */
}
hidden byte before[OBJECTS + 1];

#define STEP(guard, action) :: d_step { guard -> action; Check() }
#define RETRY(keys, first) STEP(tickets < OBJECTS && published[first] && !retries[first] && !(keys & ~list[first]), Claim(keys, first))
#define WRITER(keys) STEP(tickets < OBJECTS && keys < BIT(RUN_KEYS), Claim(keys, 0)) RETRY(keys, 1) RETRY(keys, 2)
#define REMOVER(key) STEP(key < RUN_KEYS, given[key % RUN_KEYS] = tickets + 1) STEP(key < RUN_KEYS && given[key % RUN_KEYS], Remove(key % RUN_KEYS))
#define OBJECT(n) \
  STEP(claimed[n], Publish(n)) \
  STEP(claimed[n], claimed[n] = false) /* It lapses, or the leader changes. */ \
  STEP(live[n], live[n] = 0)           /* It is evicted or lost, or the shard is rebuilt. */ \
  STEP(live[n], hides[n] = !hides[n]) \
  STEP(published[n] && !live[n], EACH_OBJECT { before[o] = live[o] }; Offer(n))

active proctype Shard() {
  do
  WRITER(1) WRITER(2) WRITER(3) WRITER(4) WRITER(5) WRITER(6) WRITER(7)
  REMOVER(0) REMOVER(1) REMOVER(2)
  OBJECT(1) OBJECT(2) OBJECT(3)
  od
}
