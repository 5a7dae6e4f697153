/*
 * Who may answer for a shard (R9, R10).
 *
 * Any member may try to take the shard at any time, because suspicion can always be wrong. Any step may be
 * put off for ever, which is what a crash, a pause, a partition or a lost message looks like to the others.
 * A restarted server is one of the other members, and fences as if the old one had accepted the new epoch.
 * Any swap that a leader could have proposed may land at any time, and it hears of that later, or never.
 *
 * The log is cut down to what the two properties need: one ordinary entry, which stands for any entry, and
 * the latest grace entry.
 *
 *   Fresh.    A request that arrives after a later leader has started is never answered.
 *   Decided.  The entry is not both shown by one answer and missing from another, unless the second comes
 *             from a log with a later grace entry.
 */

mtype = {
  NONE,
  ALL_ACKNOWLEDGE,      /* safeguard: an answer waits for every backup that the leader counts */
  ROUND_AFTER_REQUEST,  /* safeguard: acknowledgements from before the request do not count */
  READ_WHEN_ALONE,      /* safeguard: with no backup in etcd, a round reads etcd */
  READ_WHILE_ADDING,    /* safeguard: and goes on doing so until a joiner is known to be listed */
  READ_WHILE_REMOVING,  /* safeguard: and starts when the last backup's removal is proposed */
  REMOVE_IN_ETCD_FIRST, /* safeguard: a backup counts until a swap that omits it has succeeded */
  CATCH_UP_FIRST,       /* safeguard: a joiner counts, and has acknowledged, before it is proposed */
  SWAPS_LAND_LATE,      /* safeguard: a joiner still counts after its swap has timed out */
  STOP_BEFORE_SWAP,     /* safeguard: a backup stops acknowledging before it tries to take over */
  ONLY_LISTED_INHERIT,  /* safeguard: only a member that etcd lists takes over with its copy */
  ONLY_WHOLE_INHERIT,   /* safeguard: and only if it has not discarded that copy */
  MAKE_COPIES_EQUAL,    /* safeguard: backups lose what the new leader lacks */
  RESTART_IS_NEW,       /* safeguard: a restarted server is a new member */
  FENCE,                /* safeguard: an outsider waits for a member of the old set */
  FENCE_IS_RECORDED,    /* safeguard: a second outsider inherits that duty */
  NO_JOINER_UNFENCED,   /* safeguard: an outsider adds no joiner before its fence and grace entry */
  GRACE_IS_LOGGED       /* safeguard: backups learn of the grace period */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

#define MEMBERS 3
#ifndef LAST_EPOCH
#define LAST_EPOCH 3
#endif

#define BIT(member) (1 << (member))
#define HAS(set, member) (((set) & BIT(member)) != 0)
#define ALONE(set) (((set) & ((set) - 1)) == 0)

/* The shard's record in etcd. It needs no revision here: a swap that lands voids all that are in flight. */
byte epoch = 1;
byte in_sync;
byte unfenced;

#define FOLLOWING 0
#define FENCING 1 /* Its swap has landed. It may not know yet. */
#define LEADING 2

typedef Member {
  unsigned role : 2;
  unsigned lowest : 3; /* The lowest epoch that it acknowledges; a leader's own. */

  unsigned whole : 1; /* Its copy is complete. */
  unsigned entry : 1;
  unsigned grace : 3; /* The epoch of the latest grace entry. */

  unsigned rebuilds : 1;
  unsigned awaits : 3; /* Any one of these fences the old set. */

  unsigned counted : 3;   /* Whom its rounds wait for. */
  unsigned caught_up : 3; /* Who has acknowledged while counted. A swap in flight may list any of them. */
  unsigned reads : 1;     /* Whether its rounds read etcd. */
  unsigned landed : 3;    /* The set that its swap has written, until it hears of that. */

  /* Since the last request that matters: the one that makes the entry, or one that comes too late. */
  unsigned acknowledged : 3;
  unsigned has_read : 1;
  unsigned stale : 1 /* For the properties only: a later leader had started when the request arrived. */
};
Member m[MEMBERS];
#define me m[_pid]

/* For the properties only. */
byte started = 1;
byte entry_epoch;
bool shown, denied;

inline BeginRound() {
  me.acknowledged = (ON(ROUND_AFTER_REQUEST) -> 0 : me.acknowledged);
  me.has_read = epoch == me.lowest;
  me.stale = started > me.lowest
}

inline Follow(who, new_epoch) {
  who.role = FOLLOWING; who.lowest = new_epoch;
  who.rebuilds = 0; who.awaits = 0; who.counted = 0; who.caught_up = 0; who.reads = 0; who.landed = 0;
  who.acknowledged = 0; who.has_read = 0; who.stale = 0
}

inline Discard(who) { who.whole = 0; who.entry = 0; who.grace = 0 }

inline CountOnly(set) { me.counted = set; me.caught_up = set; me.reads = ALONE(set) }

#define MAY_ACCEPT(other) (m[other].lowest <= me.lowest || (m[other].role == FENCING && !ON(STOP_BEFORE_SWAP)))
#define MAY_RECRUIT (me.role == LEADING || (me.role == FENCING && !ON(NO_JOINER_UNFENCED)))

inline Accept(other) {
  if :: m[other].lowest < me.lowest -> Follow(m[other], me.lowest) :: else fi
}

/* ---- Taking over ---- */

#define MAY_INHERIT (me.role == FOLLOWING && (HAS(in_sync, _pid) || !ON(ONLY_LISTED_INHERIT)) && \
                     (me.whole || !ON(ONLY_WHOLE_INHERIT)))

inline Take(set) {
  epoch++; in_sync = set;
  Follow(me, epoch);
  me.role = FENCING; me.awaits = unfenced; me.whole = 1; me.has_read = 1;
  CountOnly(set)
}

inline TakeEmpty() {
  if
  :: !ALONE(in_sync) -> unfenced = in_sync
  :: ALONE(in_sync) && !ON(FENCE_IS_RECORDED) -> unfenced = 0
  :: else
  fi;
  Discard(me);
  Take(BIT(_pid));
  me.rebuilds = 1
}

inline StartLeading() {
  me.grace = (me.rebuilds -> me.lowest : me.grace);
  me.role = LEADING; me.rebuilds = 0; me.awaits = 0;
  started = (started < me.lowest -> me.lowest : started)
}

/* ---- Rounds ---- */

inline Replicate(other) {
  Accept(other);
  m[other].entry = me.entry || (m[other].entry && !ON(MAKE_COPIES_EQUAL));
  m[other].grace = (ON(GRACE_IS_LOGGED) -> me.grace : 0);
  m[other].whole = 1;
  me.acknowledged = me.acknowledged | (me.counted & BIT(other))
}

#define WAITED_FOR (me.counted & ~BIT(_pid))
#define ROUND_IS_DONE (me.role == LEADING && (me.has_read || !me.reads || !ON(READ_WHEN_ALONE)) && \
                       ((me.acknowledged & WAITED_FOR) == WAITED_FOR || (me.acknowledged && !ON(ALL_ACKNOWLEDGE))))

inline Answer() {
  assert(!me.stale); /* Fresh */
  shown = shown || me.entry;
  denied = denied || (!me.entry && entry_epoch && entry_epoch < me.lowest && entry_epoch >= me.grace);
  assert(!(shown && denied)) /* Decided */
}

/* What a member may do about one of the others. */
#define TOWARDS(other) \
  :: d_step { me.role == FENCING && HAS(me.awaits, other) && MAY_ACCEPT(other) -> Accept(other); StartLeading() } \
  :: d_step { MAY_RECRUIT && MAY_ACCEPT(other) && m[other].whole -> Accept(other); Discard(m[other]) } \
  :: d_step { MAY_RECRUIT && MAY_ACCEPT(other) -> Replicate(other) } \
  :: d_step { MAY_RECRUIT && epoch == me.lowest && !me.landed && !HAS(me.counted, other) -> \
              me.counted = me.counted | BIT(other); me.caught_up = me.counted; Replicate(other); \
              me.reads = me.reads && ON(READ_WHILE_ADDING) } \
  :: d_step { me.role == LEADING && (HAS(in_sync, other) -> !ON(REMOVE_IN_ETCD_FIRST) : !ON(SWAPS_LAND_LATE)) -> \
              me.counted = me.counted & ~BIT(other) }

/* The swaps that leave this in-sync set. */
#define SWAPS_TO(set) \
  :: d_step { HAS(set, _pid) && epoch < LAST_EPOCH && MAY_INHERIT && (set & ~in_sync & ~BIT(_pid)) == 0 -> Take(set) } \
  :: d_step { HAS(set, _pid) && epoch == me.lowest && MAY_RECRUIT && !me.landed && \
              ((set & ~me.caught_up) == 0 || !ON(CATCH_UP_FIRST)) && \
              (!ALONE(set) || me.reads || !ON(READ_WHILE_REMOVING)) -> \
              in_sync = set; me.landed = set; unfenced = (me.role == LEADING -> 0 : unfenced) }

active [MEMBERS] proctype Server() {
  if
  :: d_step { _pid == 0 -> in_sync = 1; me.role = LEADING; me.lowest = 1; me.whole = 1; CountOnly(1) }
  :: _pid != 0 && in_sync
  fi;
  do
  TOWARDS((_pid + 1) % MEMBERS)
  TOWARDS((_pid + 2) % MEMBERS)
  SWAPS_TO(1) SWAPS_TO(2) SWAPS_TO(3) SWAPS_TO(4) SWAPS_TO(5) SWAPS_TO(6) SWAPS_TO(7)
  :: d_step { epoch < LAST_EPOCH -> TakeEmpty() }
  :: d_step { me.role == FENCING && (!me.awaits || HAS(me.awaits, _pid) || !ON(FENCE)) -> StartLeading() }

  /* It is about to propose that its last backup go. */
  :: d_step { me.role == LEADING && epoch == me.lowest && !me.reads -> me.reads = 1 }
  :: d_step { me.landed -> CountOnly(me.landed); me.acknowledged = me.acknowledged & me.landed; me.landed = 0 }

  :: d_step { me.role == LEADING && !entry_epoch -> BeginRound(); me.entry = 1; entry_epoch = me.lowest }
  :: d_step { me.role == LEADING && started > me.lowest -> BeginRound() }
  :: d_step { ROUND_IS_DONE -> Answer() }

  :: d_step { !ON(RESTART_IS_NEW) -> Follow(me, 0); Discard(me); me.whole = 1 }
  od
}
