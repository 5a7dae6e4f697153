/*
 * Removing one key, as remove.cc, bars.cc and saved_bars.cc in src/meta/leader/removal do it.
 *
 * There is one index, as in publish.pml. The key gets two objects in turn, and any number of Removes. A request may arrive
 * any number of times, at any later moment. The nodes are as bad as can be: once an object has been published, an inventory
 * may offer it at any time, for ever. That stands for lost FREEs, absent nodes and drives that are rolled back.
 *
 * The archive has a few keys, which leaders write in order. A write may land at any later time, whatever its leader was told,
 * and whoever leads by then. A rebuilt shard reads the keys one by one. A merge stands for a rewrite too.
 *
 *   Final.  Once a Remove is confirmed, the index shows no object that was claimed before it began.
 *   Once.   Nothing that is claimed after the latest Remove got its cutoff is dropped or refused by a Remove.
 */

mtype = {
  NONE,
  DROP_MINDS_CUTOFF,  /* safeguard: a leader drops only what was claimed before the cutoff */
  BAR_MINDS_CUTOFF,   /* safeguard: and refuses only that */
  REMOVE_ENDS_CLAIM,  /* safeguard: an earlier claim cannot be published afterwards */
  BAR_NEVER_FALLS,    /* safeguard: a late request does not replace a later Remove's bar */
  WAITS_FOR_ARCHIVE,  /* safeguard: a Remove is confirmed only once its bar is in the archive */
  READS_BEFORE_ADOPT, /* safeguard: a rebuilt shard takes no inventory until it has read its bars */
  READS_BEFORE_WRITE, /* safeguard: nor does it write */
  MERGE_REPEATS,      /* safeguard: a write repeats the bars that it erases */
  ERASES_EARLIER,     /* safeguard: and erases only keys before its own */
  CLEAR_MUST_COVER    /* safeguard: a Clear lifts only the bars of earlier generations */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

#define KEYS 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Objects are numbered by their tickets, from 1. A cutoff is the next ticket's number, and zero is none. */
byte tickets;
bool published[3];
bool given[4];     /* Cutoffs that some client has. */
byte latest_given;
byte cleared;      /* A Clear has voided the objects before this one. */

/* The index, which survives a failover. */
byte shown;
byte bar;
bool bar_predates_clear;
byte read = KEYS; /* How many of the archive's keys it has taken up. */

/* The leader's own. */
byte claim;
byte waiting; /* The cutoff of a Remove that waits for a write. */
byte saving;  /* Likewise, for the latest write. */

typedef Write {
  unsigned bar : 2;
  unsigned erases : 1;
  unsigned landed : 1
};
Write writes[KEYS];
byte written;
byte archive[KEYS];

byte confirmed; /* For the properties only: the latest cutoff. */

inline Check() { assert(!shown || shown >= confirmed) /* Final */ }
inline Take(object) { assert(object < latest_given) /* Once */ }
inline Depose() { claim = 0; waiting = 0; saving = 0 }

inline Remove(cutoff) {
  if :: shown && (shown < cutoff || !ON(DROP_MINDS_CUTOFF)) -> Take(shown); shown = 0 :: else fi;
  claim = (claim < cutoff && ON(REMOVE_ENDS_CLAIM) -> 0 : claim);
  if :: bar < cutoff || !ON(BAR_NEVER_FALLS) -> bar = cutoff; bar_predates_clear = !cleared :: else fi;
  waiting = cutoff
}

inline Offer(object) {
  if
  :: bar && (object < bar || !ON(BAR_MINDS_CUTOFF)) -> Take(object)
  :: else -> if :: object >= cleared && object > shown -> shown = object; claim = 0; Check() :: else fi
  fi
}

#define ERASES(key, other) (writes[key].erases && (other < key || !ON(ERASES_EARLIER)))
inline Land(key) {
  archive[0] = (ERASES(key, 0) -> 0 : archive[0]);
  archive[1] = (ERASES(key, 1) -> 0 : archive[1]);
  archive[2] = (ERASES(key, 2) -> 0 : archive[2]);
  archive[key] = writes[key].bar;
  writes[key].landed = 1; writes[key].bar = 0; writes[key].erases = 0
}

inline BeginWrite(merges) {
  writes[written].bar = (waiting || (merges && ON(MERGE_REPEATS)) -> bar : 0);
  writes[written].erases = merges;
  written++; saving = waiting; waiting = 0
}

#define KNOWN (read == KEYS)
#define REQUEST(cutoff) :: d_step { given[cutoff] && KNOWN -> Remove(cutoff) }
#define INVENTORY(object) :: d_step { published[object] && (KNOWN || !ON(READS_BEFORE_ADOPT)) -> Offer(object); skip }
#define ETCD(key) :: d_step { key < written && !writes[key].landed -> Land(key) }

active proctype Shard() {
  do
  :: d_step { tickets < 2 && !claim && !shown && KNOWN -> tickets++; claim = tickets }
  :: d_step { claim && claim >= cleared -> published[claim] = true; shown = claim; claim = 0; Check() }
  :: d_step { shown = 0 } /* It is evicted, or its nodes are given up. */
  INVENTORY(1) INVENTORY(2)

  :: d_step { KNOWN -> latest_given = tickets + 1; given[latest_given] = true }
  REQUEST(2) REQUEST(3)
  :: d_step { waiting && written < KEYS -> BeginWrite(0) }
  :: d_step { (KNOWN || !ON(READS_BEFORE_WRITE)) && written < KEYS -> BeginWrite(1) }
  ETCD(0) ETCD(1) ETCD(2)
  :: d_step { saving && (writes[written - 1].landed || !ON(WAITS_FOR_ARCHIVE)) ->
              confirmed = MAX(confirmed, saving); saving = 0; Check() }

  :: d_step { !cleared -> cleared = tickets + 1; shown = 0 }
  :: d_step { bar && cleared && (bar_predates_clear || !ON(CLEAR_MUST_COVER)) -> bar = 0; bar_predates_clear = false }

  /* A failover, which also stands for a write that seems to fail; a rebuild; and the reading of one key. */
  :: d_step { Depose() }
  :: d_step { Depose(); shown = 0; bar = 0; bar_predates_clear = false; read = 0 }
  :: d_step { !KNOWN -> bar = MAX(bar, archive[read]); bar_predates_clear = !cleared; read++ }
  od
}
