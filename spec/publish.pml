/*
 * Publishing and reclaiming one key (R1-R3, R7, R8, R11), with the messages of src/wire.
 *
 * handover.pml shows that a shard behaves as one index, which a failover leaves with its log and a rebuild
 * leaves with nothing. So there is one index here. Node n is the home of replica n, whose ticket is either a
 * Put of a new object or a copy of the published one.
 *
 * A message, once sent, may arrive any number of times at any later moment. What a node or a client may ask
 * for at will (a lookup, a verdict, an eviction) is not a message here: the index acts as if it had just come.
 *
 *   Leased.   A node never frees a replica under an unexpired lease.
 *   Backed.   A node holds what the index shows under the node's current session.
 *   Saved.    After STORED, the node holds the replica as published, and the index has it whenever the node is
 *             attached, until it is evicted, lost, absent for a whole grace period, or replaced while hidden.
 *   Single.   No Put is published while another object is saved in that sense, or can be read.
 *   Refused.  The bytes of a Put that was told "refused" or "exists" are never shown.
 *
 * A claim is granted whatever the key holds. The real leader looks first, but only to spare the writer a copy.
 */

mtype = {
  NONE,
  CLAIM_TAKES_NOTHING,  /* safeguard: a hidden object keeps its key until a publish takes it */
  PUBLISH_CHECKS_INDEX, /* safeguard: a publish is rejected if the key can be read by then */
  EXISTS_ENDS_CLAIM,    /* safeguard: and that is the end of its ticket */
  PUBLISH_DISPLACES,    /* safeguard: otherwise the hidden object leaves the index */
  ITS_LEASES_STAND,     /* safeguard: but keeps its deadline */
  PUBLISH_NEEDS_CLAIM,  /* safeguard: only a live claim is published */
  PUBLISH_NAMES_SEAL,   /* safeguard: a publish fails if its seal's session has ended */
  STORED_AFTER_NODES,   /* safeguard: STORED waits until the node knows */
  REFUSE_FROM_MEMORY,   /* safeguard: "never published" comes only from a claim that was seen to lapse */
  IDS_ARE_NEW,          /* safeguard: a replica id is used once */
  NODE_NEVER_GUESSES,   /* safeguard: a sealed replica waits for its verdict */
  SEALED_OUTLIVE,       /* safeguard: even across a new session */
  FREE_AFTER_LEASE,     /* safeguard: FREE waits for the lease deadline */
  FREE_AFTER_TICKET,    /* safeguard: and for the ticket to be dead */
  FREE_AFTER_GRACE,     /* safeguard: and for a rebuilt shard's grace period */
  FREE_AFTER_INVENTORY, /* safeguard: and for the session to be open */
  LEASES_ARE_LOGGED,    /* safeguard: a new leader knows the deadlines */
  DEADLINE_OUTLIVES,    /* safeguard: a record that is forgotten keeps its deadline */
  VERDICTS_ARE_SCOPED,  /* safeguard: a new session voids earlier verdicts */
  INVENTORY_ONCE,       /* safeguard: a repeated page is ignored */
  NO_PUT_IN_GRACE,      /* safeguard: a rebuilt shard refuses Puts */
  YOUNGER_WINS,         /* safeguard: a younger object displaces an older, whenever it is offered */
  LATE_NODES_ADOPTED    /* safeguard: an inventory is adopted whenever it comes */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

/* How many sessions may be begun, beyond each node's first. */
#ifndef REATTACHMENTS
#define REATTACHMENTS 2
#endif

#define BIT(number) (1 << (number))
#define HAS(set, session) (((set) & BIT(session)) != 0)

#define EMPTY 0
#define SEALED 1
#define PUBLISHED 2

typedef Node {
  unsigned holds : 2;
  unsigned session : 3; /* Zero after a restart. */
  unsigned attached : 1
};

#define UNUSED 0
#define LIVE 1
#define LAPSED 2 /* Dead, and its issuer remembers that it never published it. */
#define ENDED 3

/* What the index knows of a node and its replica. */
typedef Record {
  unsigned session : 3; /* The latest that was begun. */
  unsigned begun : 1;      /* That one has not ended. */
  unsigned open : 1;
  unsigned ticket : 2;
  unsigned object : 1; /* The replica whose Put made it. */
  unsigned indexed : 1;
  unsigned deadline : 1
};

/* All that has been sent about a replica. Each is the set of sessions under which it was. */
typedef Sent {
  byte inventory_request, inventory_with, inventory_without, attached;
  byte seal, published, held, free
};

/* For the properties only. */
typedef Truth {
  unsigned leased : 1;
  unsigned leased_before_rebuild : 1;
  unsigned owed : 1; /* Published, and nothing has happened since that excuses a miss. */
  unsigned stored : 1;
  unsigned refused : 1
};

Node nodes[2];
Record records[2];
Sent sent[2];
Truth truth[2];
bool grace;
bool absent; /* Node 0. Only its object can be the older of two. */
byte reattachments;

#define node nodes[_pid]
#define record records[_pid]
#define other records[1 - _pid]
#define net sent[_pid]
#define fact truth[_pid]

#define IS_PUT (record.object == _pid)
#define SAVED(r) (truth[r].owed && nodes[r].holds == PUBLISHED)
#define TAKEN (other.indexed && other.object != _pid)
#define READABLE (TAKEN && other.open && !(_pid == 1 && absent))
#define TAKES_INVENTORY (record.begun && (!record.open || !ON(INVENTORY_ONCE)))
#define IN_STEP (record.open && node.session == record.session)

inline Check() {
  assert(!(record.indexed && IN_STEP && node.holds == EMPTY));                /* Backed */
  assert(!(fact.stored && fact.owed && node.holds != PUBLISHED));             /* Saved */
  assert(!(fact.stored && fact.owed && record.open && !record.indexed));      /* Saved */
  assert(!(record.indexed && truth[record.object].refused));                  /* Refused */
  assert(!(record.indexed && other.indexed && record.object != other.object)) /* Single */
}

inline Free() {
  assert(!fact.leased && !fact.leased_before_rebuild); /* Leased */
  node.holds = EMPTY
}

inline Forget() {
  record.indexed = 0;
  record.deadline = record.deadline && ON(DEADLINE_OUTLIVES)
}

inline Publish() {
  assert(!(IS_PUT && READABLE)); /* Single */
  if
  :: IS_PUT && TAKEN ->
     other.indexed = !ON(PUBLISH_DISPLACES); other.deadline = other.deadline && ON(ITS_LEASES_STAND);
     truth[1 - _pid].owed = 0
  :: else
  fi;
  assert(!(IS_PUT && SAVED(1 - _pid) && other.object != _pid)); /* Single */
  record.ticket = ENDED; record.indexed = 1;
  fact.owed = node.holds != EMPTY
}

/* Replica 0 has the first ticket, so of two objects it has the older. Being displaced is no excuse for a miss. */
#define RIVAL (other.indexed && other.object != record.object)
inline Adopt() {
  if :: RIVAL && _pid == 1 && ON(YOUNGER_WINS) -> other.indexed = 0 :: else fi;
  if :: RIVAL :: else -> record.indexed = record.indexed || grace || ON(LATE_NODES_ADOPTED) fi
}

/* These change no behaviour: they forget messages that would be ignored, which keeps the search small. */
#define FROM(set, first) (set & ~(BIT(first) - 1))
inline DropUseless(current) {
  net.inventory_request = FROM(net.inventory_request, current + 1);
  net.attached = FROM(net.attached, current);
  if :: ON(VERDICTS_ARE_SCOPED) -> net.published = FROM(net.published, current); net.free = FROM(net.free, current) :: else fi
}
inline DropUselessAtIndex() {
  if
  :: !TAKES_INVENTORY -> net.inventory_with = 0; net.inventory_without = 0
  :: else -> net.inventory_with = FROM(net.inventory_with, record.session);
             net.inventory_without = FROM(net.inventory_without, record.session)
  fi;
  if :: ON(PUBLISH_NAMES_SEAL) -> net.seal = FROM(net.seal, record.session) :: else fi
}

inline SeeInventoryRequest(a) {
  node.session = a; node.attached = 0;
  DropUseless(a);
  if :: node.holds == SEALED && !ON(SEALED_OUTLIVE) -> Free() :: else fi;
  if
  :: node.holds == PUBLISHED -> net.inventory_with = net.inventory_with | BIT(a)
  :: else -> net.inventory_without = net.inventory_without | BIT(a)
  fi;
  DropUselessAtIndex()
}

/* Requests name an incarnation, so those in flight are void. */
inline Restart() { node.session = 0; node.attached = 0; DropUseless(6) }

inline ChangeLeader(which) {
  which.ticket = (which.ticket == UNUSED -> UNUSED : ENDED);
  which.begun = which.open;
  which.deadline = which.deadline && ON(LEASES_ARE_LOGGED)
}

inline LoseIndex(r) {
  records[r].open = 0; records[r].indexed = 0; records[r].deadline = 0;
  ChangeLeader(records[r]);
  truth[r].leased_before_rebuild = truth[r].leased_before_rebuild || truth[r].leased;
  truth[r].leased = 0
}

#define MAY_ISSUE ((record.ticket == UNUSED || (!ON(IDS_ARE_NEW) && !record.indexed && node.holds == EMPTY)) && \
                   record.open && (_pid == 0 || other.ticket != UNUSED))
#define REQUESTED(a) :: d_step { HAS(net.inventory_request, a) && a > node.session -> SeeInventoryRequest(a) }
#define ARRIVES(verdicts) (node.attached && (HAS(verdicts, node.session) || (verdicts && !ON(VERDICTS_ARE_SCOPED))))

active [2] proctype Replica() {
  d_step { record.session = 1; record.begun = 1; record.open = 1; node.session = 1; node.attached = 1 }
  do
  /* ---- Put and copy ---- */
  :: d_step { MAY_ISSUE && other.ticket != LIVE && (!grace || !ON(NO_PUT_IN_GRACE)) ->
              record.ticket = LIVE; record.object = _pid;
              other.indexed = other.indexed && (READABLE || ON(CLAIM_TAKES_NOTHING)); Check() }
  :: d_step { MAY_ISSUE && other.indexed -> record.ticket = LIVE; record.object = other.object }
  :: d_step { record.ticket == LIVE -> record.ticket = LAPSED }
  :: d_step { record.ticket != UNUSED && node.holds == EMPTY && node.attached ->
              node.holds = SEALED; net.seal = net.seal | BIT(node.session) }
  :: d_step { (record.ticket == LIVE || (record.ticket == LAPSED && !ON(PUBLISH_NEEDS_CLAIM))) &&
              (IS_PUT -> !READABLE || !ON(PUBLISH_CHECKS_INDEX) : other.indexed && other.object == record.object) &&
              ((record.begun && HAS(net.seal, record.session)) || (net.seal && !ON(PUBLISH_NAMES_SEAL))) ->
              Publish(); Check() }
  :: d_step { record.ticket == LIVE && IS_PUT && READABLE ->
              record.ticket = (ON(EXISTS_ENDS_CLAIM) -> LAPSED : LIVE); fact.refused = 1 }
  :: d_step { record.indexed && record.open -> net.published = net.published | BIT(record.session) }
  :: d_step { node.holds != EMPTY && ARRIVES(net.published) ->
              node.holds = PUBLISHED; net.held = 1 }
  :: d_step { record.indexed && (net.held || !ON(STORED_AFTER_NODES)) -> fact.stored = 1; Check() }
  :: d_step { IS_PUT && (record.ticket == LAPSED || (record.ticket == ENDED && !record.indexed && !ON(REFUSE_FROM_MEMORY))) ->
              fact.refused = 1 }

  /* ---- Leases. A grantor's deadline, and a grace period, outlast the holder's (R5). ---- */
  :: d_step { record.indexed -> record.deadline = 1; fact.leased = node.holds != EMPTY }
  :: d_step { fact.leased -> fact.leased = 0 }
  :: d_step { fact.leased_before_rebuild -> fact.leased_before_rebuild = 0 }
  :: d_step { record.deadline && !fact.leased -> record.deadline = 0 }

  /* ---- Reclaiming. A record may go at any time: evicted, removed, damaged, or along with its sibling. ---- */
  :: d_step { record.indexed -> Forget(); fact.owed = 0 }
  :: d_step { !record.indexed && record.ticket != UNUSED && record.begun &&
              (!record.deadline || !ON(FREE_AFTER_LEASE)) && (record.ticket != LIVE || !ON(FREE_AFTER_TICKET)) &&
              (!grace || !ON(FREE_AFTER_GRACE)) && (record.open || !ON(FREE_AFTER_INVENTORY)) ->
              net.free = net.free | BIT(record.session) }
  :: d_step { node.holds != EMPTY && ARRIVES(net.free) -> Free(); Check() }
  :: d_step { node.holds == SEALED && !ON(NODE_NEVER_GUESSES) -> Free(); Check() }

  /* ---- Sessions ---- */
  :: d_step { reattachments < REATTACHMENTS ->
              reattachments++; record.session++; record.begun = 1; record.open = 0;
              net.inventory_request = net.inventory_request | BIT(record.session); DropUselessAtIndex() }
  REQUESTED(2) REQUESTED(3) REQUESTED(4)
  :: d_step { TAKES_INVENTORY && HAS(net.inventory_with, record.session) ->
              Adopt(); record.open = 1; net.attached = net.attached | BIT(record.session); DropUselessAtIndex(); Check() }
  :: d_step { TAKES_INVENTORY && HAS(net.inventory_without, record.session) ->
              Forget(); fact.owed = fact.owed && (fact.stored || node.holds == PUBLISHED);
              record.open = 1; net.attached = net.attached | BIT(record.session); DropUselessAtIndex(); Check() }
  :: d_step { !node.attached && HAS(net.attached, node.session) -> node.attached = 1 }

  /* ---- Faults ---- */
  /* The node has seemed absent for a grace period. */
  :: d_step { record.begun && !grace -> Forget(); record.begun = 0; record.open = 0; fact.owed = 0 }
  /* It restarts with what its SSD had, or with nothing. */
  :: d_step { node.holds == PUBLISHED -> Restart() }
  :: d_step { Restart(); node.holds = EMPTY;
              fact.owed = 0; fact.leased = 0; fact.leased_before_rebuild = 0 }
  od
}

active proctype Shard() {
  records[0].session && records[1].session;
  do
  :: absent = !absent
  :: d_step { ChangeLeader(records[0]); ChangeLeader(records[1]) }
  :: d_step { LoseIndex(0); LoseIndex(1); grace = true }
  /* A node that has not attached by now has been absent for a grace period. */
  :: d_step { grace && !truth[0].leased_before_rebuild && !truth[1].leased_before_rebuild ->
              grace = false;
              truth[0].owed = truth[0].owed && (records[0].open || !ON(LATE_NODES_ADOPTED));
              truth[1].owed = truth[1].owed && (records[1].open || !ON(LATE_NODES_ADOPTED)) }
  od
}
