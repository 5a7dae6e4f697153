/*
 * Removing one key, as src/meta/leader/removal/remove.cc and the two withdrawals.cc do it.
 *
 * There is one index, as in publish.pml, whose leases and scopes are taken as given. The key gets two objects in turn:
 * the first has a replica on each of two nodes, and the second has one on node 0. Replica 0 may be demoted, and
 * stands for its copies in both tiers. A message, once sent, may arrive any number of times at any later moment, and
 * a FREE may never arrive. The index's tombstones are left out, since a rebuild loses them.
 *
 *   Final.  Once the Remove is confirmed, the index shows no object that was claimed before it began, unless a node
 *           that was absent at the confirmation has offered one.
 *   Once.   Nothing that is claimed after the Remove first acted is dropped or withdrawn by it.
 */

mtype = {
  NONE,
  LEADER_MINDS_CUTOFF,  /* safeguard: a leader drops only what was claimed before the cutoff */
  NODE_MINDS_CUTOFF,    /* safeguard: and a node withdraws only that */
  REMOVE_ENDS_CLAIM,     /* safeguard: an earlier claim cannot be published afterwards */
  WAITS_FOR_NODES,       /* safeguard: the confirmation waits for the nodes' answers */
  ASKS_EVERY_NODE,       /* safeguard: not only of those that the index lists */
  WAITS_FOR_UNATTACHED,  /* safeguard: nor only of those that are attached */
  NO_ADOPTION_MEANWHILE, /* safeguard: until then, no earlier object is adopted */
  WITHDRAWN_UNOFFERED,   /* safeguard: an inventory leaves out what is withdrawn */
  SEALED_WITHDRAWN,      /* safeguard: a replica that awaits its verdict is withdrawn too */
  ERASE_BEFORE_ANSWER,   /* safeguard: a node answers once its catalogue has no entry */
  AWAITS_DEMOTION,       /* safeguard: nor one on its way */
  NO_LATER_DEMOTION      /* safeguard: a withdrawn replica is not copied to the SSD */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

#define UNWRITTEN 0
#define SEALED 1
#define PUBLISHED 2
#define GONE 3

#define STORING 1
#define CATALOGUED 2

typedef Replica {
  unsigned state : 2;
  unsigned disk : 2;
  unsigned withdrawn : 1;
  unsigned listed : 1;  /* By the index. */
  unsigned told : 1;    /* PUBLISHED has been sent. */
  unsigned offered : 1  /* In the inventory that is on its way. */
};
Replica replicas[3];
#define OBJECT(r) (1 + (r) / 2)
#define NODE(r) ((r) % 2)

#define DETACHED 0
#define LISTING 1
#define OPEN 2

typedef Node {
  unsigned session : 2;
  unsigned obeyed : 1;   /* A Withdrawal has reached this life of it, and it has yet to answer. */
  unsigned answered : 1;
  unsigned owes : 1;     /* The leader has yet to take its answer. */
  unsigned excused : 1   /* For the properties only: it was absent at the confirmation. */
};
Node nodes[2];

byte tickets; /* Objects are numbered by their tickets, from 1. */
byte claim;   /* The live one. */
byte shown;   /* The object in the index. */
bool grace;
byte cutoff; /* The client's. Zero until it has one. */
bool waiting; /* This leader is waiting for the nodes. */

/* For the properties only. */
byte first_later; /* The first ticket after the Remove first acted. */
bool confirmed;   /* And no excuse has arisen since. */

inline Check() { assert(!(confirmed && shown && shown < cutoff)) /* Final */ }
inline Take(object) { assert(object < first_later) /* Once */ }

inline Unlist(r) {
  replicas[r].listed = 0;
  shown = (replicas[0].listed || replicas[1].listed || replicas[2].listed -> shown : 0)
}
inline DropObject() { replicas[0].listed = 0; replicas[1].listed = 0; replicas[2].listed = 0; shown = 0 }

/* ---- The index ---- */

#define SEALS(r) (claim == OBJECT(r) && replicas[r].state == SEALED && nodes[NODE(r)].session == OPEN)
inline Enter(r) { if :: SEALS(r) -> replicas[r].listed = 1; replicas[r].told = 1 :: else fi }

#define OWES(n, holds) (ON(WAITS_FOR_NODES) && ((holds) || ON(ASKS_EVERY_NODE)) && \
                        (nodes[n].session == OPEN || ON(WAITS_FOR_UNATTACHED)))
inline Remove() {
  first_later = (first_later -> first_later : tickets + 1);
  if
  :: !waiting -> waiting = true;
                 nodes[0].owes = OWES(0, replicas[0].listed || replicas[2].listed); nodes[1].owes = OWES(1, replicas[1].listed)
  :: else
  fi;
  if :: shown && (shown < cutoff || !ON(LEADER_MINDS_CUTOFF)) -> Take(shown); DropObject() :: else fi;
  claim = (claim < cutoff && ON(REMOVE_ENDS_CLAIM) -> 0 : claim)
}

inline StopWaiting() { waiting = false; nodes[0].owes = 0; nodes[1].owes = 0 }
inline Detach(n) {
  nodes[n].session = DETACHED;
  replicas[n].offered = 0; replicas[2].offered = replicas[2].offered && n == 1
}

active proctype Shard() {
  do
  :: d_step { tickets < 2 && !claim && !shown && !grace -> tickets++; claim = tickets }
  :: d_step { SEALS(0) || SEALS(1) || SEALS(2) -> Enter(0); Enter(1); Enter(2); shown = claim; claim = 0; Check() }

  :: d_step { !cutoff && !grace -> cutoff = tickets + 1 }
  :: d_step { cutoff && !grace -> Remove() }
  /* Any node may seem absent, so this can come at any time. Those that still owe their answers are the absent ones. */
  :: d_step { waiting ->
              if :: !confirmed -> nodes[0].excused = nodes[0].owes; nodes[1].excused = nodes[1].owes :: else fi;
              confirmed = true; StopWaiting(); Check() }

  /* A failover, which also stands for a claim that lapses and a client that falls silent; and a rebuild. */
  :: d_step { claim = 0; StopWaiting() }
  :: d_step { claim = 0; StopWaiting(); DropObject(); Detach(0); Detach(1); grace = true }
  :: d_step { grace -> grace = false }
  od
}

/* ---- The nodes ---- */

#define n (_pid - 1)
#define node nodes[n]
#define EACH(action) action(n); if :: n == 0 -> action(2) :: else fi; skip
#define HELD(r) (replicas[r].state == SEALED || replicas[r].state == PUBLISHED)
#define COVERED(r) (OBJECT(r) < cutoff || !ON(NODE_MINDS_CUTOFF))

inline Withdraw(r) {
  if
  :: HELD(r) && COVERED(r) && (replicas[r].state == PUBLISHED || ON(SEALED_WITHDRAWN)) ->
     Take(OBJECT(r)); replicas[r].withdrawn = 1
  :: else
  fi
}
#define DURABLE(r) (!COVERED(r) || !replicas[r].disk || \
                    (replicas[r].disk == STORING -> !ON(AWAITS_DEMOTION) : !ON(ERASE_BEFORE_ANSWER)))

inline Offer(r) {
  replicas[r].offered = replicas[r].state == PUBLISHED && !(replicas[r].withdrawn && ON(WITHDRAWN_UNOFFERED))
}

inline Adopt(r) {
  if
  :: !replicas[r].offered -> Unlist(r)
  :: replicas[r].offered && !(waiting && OBJECT(r) < cutoff && ON(NO_ADOPTION_MEANWHILE)) ->
     if :: grace && shown < OBJECT(r) -> DropObject() :: else fi;
     if
     :: !shown || shown == OBJECT(r) ->
        shown = OBJECT(r); replicas[r].listed = 1; claim = 0;
        if :: node.excused && shown < cutoff -> confirmed = false; nodes[0].excused = 0; nodes[1].excused = 0 :: else fi
     :: else
     fi
  :: else
  fi;
  replicas[r].offered = 0
}

/* What the catalogue lists comes back as published. */
inline Restart(r) {
  replicas[r].disk = (replicas[r].disk == CATALOGUED -> CATALOGUED : 0);
  replicas[r].state = (replicas[r].disk -> PUBLISHED : (replicas[r].state == UNWRITTEN -> UNWRITTEN : GONE));
  replicas[r].withdrawn = 0; replicas[r].told = 0
}

#define REPLICA(r) \
  :: d_step { NODE(r) == n && replicas[r].state == UNWRITTEN && tickets >= OBJECT(r) -> replicas[r].state = SEALED } \
  :: d_step { NODE(r) == n && replicas[r].state == SEALED && replicas[r].told -> \
              replicas[r].state = PUBLISHED; replicas[r].told = 0 } \
  /* A demotion is durable before the index hears of it. */ \
  :: d_step { r == 0 && n == 0 && replicas[r].state == PUBLISHED && !replicas[r].disk && \
              !(replicas[r].withdrawn && ON(NO_LATER_DEMOTION)) -> replicas[r].disk = STORING } \
  :: d_step { NODE(r) == n && replicas[r].disk == STORING -> replicas[r].disk = CATALOGUED } \
  :: d_step { NODE(r) == n && replicas[r].disk == CATALOGUED && (replicas[r].withdrawn || replicas[r].state == GONE) -> \
              replicas[r].disk = 0 } \
  /* It is evicted, drained, superseded or given up; and perhaps its node hears. */ \
  :: d_step { NODE(r) == n && replicas[r].listed -> Unlist(r) } \
  :: d_step { NODE(r) == n && HELD(r) && !replicas[r].listed && claim != OBJECT(r) && node.session == OPEN -> \
              replicas[r].state = GONE; replicas[r].withdrawn = 0; replicas[r].told = 0 }

active [2] proctype Storage() {
  do
  REPLICA(n) REPLICA(2)
  :: d_step { first_later && node.session == OPEN -> node.obeyed = !node.answered; EACH(Withdraw) }
  :: d_step { node.obeyed && DURABLE(n) && (n == 1 || DURABLE(2)) -> node.obeyed = 0; node.answered = 1 }
  :: d_step { node.answered && node.session == OPEN -> node.owes = 0 }

  :: d_step { node.session != LISTING -> node.session = LISTING; EACH(Offer) }
  :: d_step { node.session == LISTING -> node.session = OPEN; EACH(Adopt); Check() }
  :: d_step { Detach(n); node.obeyed = 0; EACH(Restart) }
  od
}
