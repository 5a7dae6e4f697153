/*
 * One key whose objects are cut into two data pieces and their parity (R1, R3, R8, R11, R13).
 *
 * publish.pml shows that the index and each node agree about each single replica, whatever becomes of their
 * messages. A piece is a replica, so that is taken as given here, and a session opens in one step. What is
 * new is what the pieces mean together. There are four nodes, each with room for one piece, and two Puts: the
 * first goes to nodes 0-2 and the second to nodes 1-3, so that a node may hold one piece of each in turn.
 * Or the second, as the *heir*, goes to other nodes, which never fail. So it can replace an object whose nodes have all their pieces.
 *
 *   Right.    A read returns the bytes of one Put, and a rebuilt piece is the one that its Put wrote.
 *   Saved.    After STORED, an object of which at most one piece has been lost, and not repaired, is never a
 *             miss. No Put replaces it, unless two of its pieces are lost or away. That lasts until it is evicted.
 *   Returns.  Even if its nodes come back one by one after the grace period, it is readable when they have.
 *   Honest.   "Exists" is said only of an object that could be read.
 *   Leased.   No piece is freed under a lease on its object.
 */

mtype = {
  NONE,
  STORED_NEEDS_ALL,    /* safeguard: STORED waits for every piece, parity too */
  EXISTS_NEEDS_ENOUGH, /* safeguard: "exists" needs two different pieces on nodes that are present */
  COUNT_DISTINCT,      /* safeguard: two replicas of one piece count once */
  PUBLISH_DECIDES,     /* safeguard: a Put replaces a record only if too few pieces can be seen at the publish, not only at the claim */
  ONE_MAY_BE_AWAY,     /* safeguard: and two are not too few */
  NO_CLAIM_IN_GRACE,   /* safeguard: and not during a rebuild's grace period */
  ITS_LEASES_STAND,    /* safeguard: an object that is replaced keeps its deadline */
  HEIR_STAYS,          /* safeguard: and its pieces are refused when they return */
  FRAGMENTS_STAY,      /* safeguard: a record with too few pieces is kept for the inventories still to come */
  FRAGMENTS_YIELD,     /* safeguard: but makes way for a younger object, even after the grace period */
  ADOPT_SAME_OBJECT,   /* safeguard: an inventory adds a piece only to the record of its own Put */
  REPAIR_SAME_OBJECT,  /* safeguard: so does a repair, which an eviction and a new Put may have overtaken */
  READER_CHECKS,       /* safeguard: the reader checks the whole object, not only each piece */
  REPAIR_CHECKS,       /* safeguard: and so does the node that rebuilds a piece */
  DRAIN_NEEDS_SAME,    /* safeguard: a drained piece goes only when another node has that very piece */
  LEASE_COVERS_ALL     /* safeguard: a lease covers the parity, to which a reader may turn */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

/* How many times a node may lose its piece, or fall silent; and how many copies may be ordered. */
#ifndef FAULTS
#define FAULTS 2
#endif
#ifndef COPIES
#define COPIES 1
#endif

#define PARITY 2
#define HEIR 3

typedef Node {
  unsigned object : 2; /* Whose piece it holds. Zero if none. */
  unsigned piece : 2;
  unsigned wrong : 1;    /* The piece has the sum that it was sealed with, but is not what its Put meant. */
  unsigned told : 1;     /* It has heard that the piece is published, so it would offer it. */
  unsigned present : 1;
  unsigned attached : 1;
  unsigned listed : 1;   /* By the index. A hidden replica is listed and not present. */
  unsigned leased : 1    /* For the properties only: a reader has been told of it. */
};
Node nodes[4];

/* The index. */
byte record;     /* Its object, or zero. */
byte claim;      /* The Put whose claim is live, or zero. */
byte puts;
bool heir;       /* It has the key. */
bool deadline;   /* Of the lease. */
bool grace, rebuilt;
byte copy_object, copy_piece, copy_target; /* The live copy ticket, if it has an object. */
byte copies, faults;

/* For the properties only. */
byte saved;      /* The object that was STORED, while no excuse for a miss has arisen. */
byte harm;       /* A bit for each of its pieces that has been lost since, and not repaired. */
bool given_up;   /* A node of it has been absent for a grace period. */
bool bad_parity; /* Its writer sent parity that does not fit its data. */

#define HAS(n, p) (nodes[n].listed && nodes[n].piece == p)
#define SHOWS(n, p) (HAS(n, p) && nodes[n].present)
#define ANY(TEST, p) (TEST(0, p) || TEST(1, p) || TEST(2, p) || TEST(3, p))
#define EACH(TEST, p) (TEST(0, p) + TEST(1, p) + TEST(2, p) + TEST(3, p))
#define DISTINCT(TEST) (ANY(TEST, 0) + ANY(TEST, 1) + ANY(TEST, 2))
#define COUNT(TEST) (ON(COUNT_DISTINCT) -> DISTINCT(TEST) : EACH(TEST, 0) + EACH(TEST, 1) + EACH(TEST, 2))
#define ALL_ATTACHED (nodes[0].attached && nodes[1].attached && nodes[2].attached && nodes[3].attached)
#define OWED (saved && (harm & (harm - 1)) == 0 && !given_up && !bad_parity)
#define HOLDS_AWAY(n, p) (nodes[n].object == saved && nodes[n].piece == p && !nodes[n].present)
#define OUT(p) ((harm >> p & 1) || ANY(HOLDS_AWAY, p))
#define UNREADABLE (COUNT(SHOWS) < (ON(ONE_MAY_BE_AWAY) -> 2 : 3))

#define node nodes[_pid]
#define SEALED(n) (nodes[n].object == claim && nodes[n].attached && !nodes[n].told && nodes[n].piece == n + 1 - claim)
#define UNTOLD(n, p) (HAS(n, p) && !nodes[n].told)
#define DISPLACES (record && record < node.object && (grace || (DISTINCT(HAS) < 2 && ON(FRAGMENTS_YIELD))))
#define TOLD(n, p) (HAS(n, p) && nodes[n].told)

inline Empty() { node.object = 0; node.piece = 0; node.wrong = 0; node.told = 0; node.leased = 0 }
inline Erase() { record = 0; nodes[0].listed = 0; nodes[1].listed = 0; nodes[2].listed = 0; nodes[3].listed = 0 }
inline Evict() { Erase(); saved = 0 }
inline Tidy() {
  if :: DISTINCT(HAS) < (ON(FRAGMENTS_STAY) -> 1 : 2) && (!grace || DISTINCT(HAS) == 0) -> Erase() :: else fi
}
/* The object loses this node's piece, unless another has it too. */
inline Harm() {
  if :: saved && node.object == saved && (record != saved || EACH(HAS, node.piece) == node.listed) -> harm = harm | 1 << node.piece :: else fi
}

inline Replace() {
  assert(!OWED || OUT(0) + OUT(1) + OUT(2) >= 2); /* Saved */
  Evict(); deadline = deadline && ON(ITS_LEASES_STAND)
}

inline Check() {
  assert(!(heir && record));                                                                      /* Right */
  assert(!(OWED && !grace && (record != saved || DISTINCT(HAS) < 2)));                            /* Saved */
  assert(!(saved && (harm & (harm - 1)) == 0 && ALL_ATTACHED && (record != saved || DISTINCT(HAS) < 2))) /* Returns */
}

/* Nodes a and b give two different pieces. Only the checksum of the whole object tells if they fit together. */
#define PAIR(a, b) (nodes[a].listed && nodes[b].listed && nodes[a].object && nodes[b].object && nodes[a].piece != nodes[b].piece)
#define FITS(a, b) (nodes[a].object == nodes[b].object && !nodes[a].wrong && !nodes[b].wrong)
#define READ(a, b) :: d_step { PAIR(a, b) && !ON(READER_CHECKS) -> assert(FITS(a, b)) } /* Right */
#define REBUILD(a, b) \
  :: d_step { copy_object && copy_target == _pid && !node.object && PAIR(a, b) && record == copy_object && \
              nodes[a].piece != copy_piece && nodes[b].piece != copy_piece && (FITS(a, b) || !ON(REPAIR_CHECKS)) -> \
              assert(FITS(a, b)); node.object = copy_object; node.piece = copy_piece } /* Right */
#define ORDER(p) \
  :: d_step { record && !copy_object && copies < COPIES && !grace && node.attached && !node.listed -> \
              copies++; copy_object = record; copy_piece = p; copy_target = _pid }

active [4] proctype Holder() {
  d_step { node.present = 1; node.attached = 1 }
  do
  /* ---- Put ---- */
  :: d_step { claim && claim != HEIR && _pid + 1 >= claim && _pid + 1 - claim <= PARITY && !node.object && node.attached ->
              node.object = claim; node.piece = _pid + 1 - claim }
  :: d_step { claim == 1 && node.object == 1 && node.piece == PARITY && !bad_parity -> node.wrong = 1; bad_parity = 1 }
  :: d_step { node.listed && node.object && node.present && !node.told -> node.told = 1 }

  /* ---- Repair and drain. A piece is rebuilt from two others, or copied from a replica of itself. ---- */
  ORDER(0) ORDER(PARITY)
  REBUILD(0, 1) REBUILD(0, 2) REBUILD(0, 3) REBUILD(1, 2) REBUILD(1, 3) REBUILD(2, 3)
  :: d_step { copy_object && copy_target == _pid && !node.object && record == copy_object && ANY(HAS, copy_piece) ->
              node.object = copy_object; node.piece = copy_piece; node.wrong = bad_parity && copy_piece == PARITY && record == 1 }
  :: d_step { copy_object && copy_target == _pid && node.object == copy_object && node.piece == copy_piece && !node.listed &&
              node.attached && record && (record == copy_object || !ON(REPAIR_SAME_OBJECT)) ->
              assert(node.object == record); /* Right */
              if :: saved == record && (harm & (harm - 1)) == 0 -> harm = harm & ~(1 << node.piece) :: else fi;
              node.listed = 1; node.told = 1; copy_object = 0; copy_piece = 0; copy_target = 0 }
  :: d_step { node.listed && !grace &&
              (ON(DRAIN_NEEDS_SAME) -> EACH(TOLD, node.piece) > node.told : EACH(HAS, 0) + EACH(HAS, 1) + EACH(HAS, 2) > 3) ->
              node.listed = 0; Check() }

  /* ---- Reclaiming ---- */
  :: d_step { node.object && !node.listed && node.attached && !grace && node.object != claim &&
              !(copy_object && copy_target == _pid) && (!deadline || (node.piece == PARITY && !ON(LEASE_COVERS_ALL))) ->
              assert(!node.leased); /* Leased */
              Empty(); Check() }

  /* ---- Sessions ---- */
  :: d_step { node.present && !node.attached ->
              node.attached = 1;
              if
              :: node.told && DISPLACES -> Erase(); record = node.object; node.listed = 1
              :: node.told && !DISPLACES && (!heir || !ON(HEIR_STAYS)) && (!record || record == node.object || !ON(ADOPT_SAME_OBJECT)) ->
                 assert(!record || record == node.object); /* Right */
                 record = node.object; node.listed = 1
              :: else -> /* An older object that can be read has come back first, which only lateness allows. */
                 if :: node.told && node.object == saved && DISTINCT(HAS) >= 2 -> assert(!OWED); saved = 0 :: else fi
              fi;
              Tidy(); Check() }

  /* ---- Faults ---- */
  :: d_step { node.object && faults < FAULTS -> faults++; Harm(); Empty(); node.listed = 0; Tidy(); Check() }
  :: d_step { node.present && faults < FAULTS -> faults++; node.present = 0 }
  :: d_step { !node.present -> node.present = 1 }
  :: d_step { !node.present && node.attached && !grace -> Harm(); node.attached = 0; node.listed = 0; Tidy(); Check() }
  od
}

#define LEASE(n) nodes[n].leased = nodes[n].leased || (nodes[n].listed && nodes[n].object)
#define LATE(n) (!nodes[n].attached && saved && nodes[n].object == saved)
#define MAY_CLAIM (!claim && !heir && UNREADABLE && (!grace || !ON(NO_CLAIM_IN_GRACE)))
#define MAY_PUBLISH (claim && (UNREADABLE || !ON(PUBLISH_DECIDES)))

active proctype Shard() {
  ALL_ATTACHED;
  do
  /* ---- A claim: "exists", refused, or granted if little can be seen, which goes at the publish. ---- */
  :: d_step { COUNT(SHOWS) >= (ON(EXISTS_NEEDS_ENOUGH) -> 2 : 1) -> assert(DISTINCT(SHOWS) >= 2) } /* Honest */
  :: d_step { MAY_CLAIM && puts < 2 -> puts++; claim = puts }
  :: d_step { MAY_CLAIM && record && puts == 1 -> puts++; claim = HEIR }
  :: d_step { claim -> claim = 0 }
  :: d_step { MAY_PUBLISH && claim != HEIR && SEALED(claim - 1) && SEALED(claim) && SEALED(claim + 1) ->
              Replace(); record = claim; nodes[claim - 1].listed = 1; nodes[claim].listed = 1; nodes[claim + 1].listed = 1; claim = 0 }
  :: d_step { MAY_PUBLISH && claim == HEIR -> Replace(); heir = 1; claim = 0 }
  :: d_step { heir && !grace -> heir = 0 } /* It is evicted. */
  :: d_step { record && record == puts && !saved && DISTINCT(UNTOLD) == 0 && DISTINCT(HAS) >= (ON(STORED_NEEDS_ALL) -> 3 : 2) ->
              saved = record; harm = 0; given_up = 0; Check() }

  /* ---- Reading ---- */
  :: d_step { COUNT(SHOWS) >= 2 -> deadline = 1; LEASE(0); LEASE(1); LEASE(2); LEASE(3) }
  :: d_step { deadline -> deadline = 0; nodes[0].leased = 0; nodes[1].leased = 0; nodes[2].leased = 0; nodes[3].leased = 0 }
  READ(0, 1) READ(0, 2) READ(0, 3) READ(1, 2) READ(1, 3) READ(2, 3)

  :: d_step { record && !grace -> Evict() }
  :: d_step { copy_object -> copy_object = 0; copy_piece = 0; copy_target = 0 }

  /* ---- A rebuild. Its grace period outlasts the leases, and a node that has not attached by its end is given up. ---- */
  :: d_step { !rebuilt -> rebuilt = 1; grace = 1; Erase(); claim = 0; copy_object = 0; copy_piece = 0; copy_target = 0;
              nodes[0].attached = 0; nodes[1].attached = 0; nodes[2].attached = 0; nodes[3].attached = 0 }
  :: d_step { grace && !deadline -> grace = 0; given_up = LATE(0) || LATE(1) || LATE(2) || LATE(3); Tidy(); Check() }
  od
}
