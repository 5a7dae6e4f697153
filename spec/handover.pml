/*
 * Who may answer for a shard (R9, R10), as src/meta/control/planner.cc and src/meta/replication decide it.
 *
 * Anybody may make any move that the rules allow at any time, because suspicion can always be wrong. Any step may
 * be put off for ever, which is what a crash, a pause, a partition or a lost message looks like to the others. Any
 * swap that a leader could have proposed may land at any time, and each member hears of it later, or never.
 *
 * The log is cut down to what the two properties need: one ordinary entry, which stands for any entry, and
 * the latest grace entry.
 *
 *   Fresh.    A request that arrives after etcd has begun a later epoch is never answered.
 *   Decided.  The entry is not both shown by one answer and missing from another, unless the second comes
 *             from a log with a later grace entry.
 */

mtype = {
  NONE,
  ALL_ACKNOWLEDGE,      /* safeguard: an answer waits for every backup that the leader counts */
  ROUND_AFTER_REQUEST,  /* safeguard: acknowledgements from before the request do not count */
  READ_WHEN_ALONE,      /* safeguard: with no backup in etcd, a round reads etcd */
  READ_WHILE_ADDING,    /* safeguard: and goes on doing so until a learner is known to be listed */
  READ_WHILE_REMOVING,  /* safeguard: and starts when the last backup's removal is proposed */
  REMOVE_IN_ETCD_FIRST, /* safeguard: a backup counts until a swap that omits it has succeeded */
  CATCH_UP_FIRST,       /* safeguard: a learner counts, and has acknowledged, before it is proposed */
  SWAPS_LAND_LATE,      /* safeguard: a learner still counts after its swap has timed out */
  RESIGN_BEFORE_SWAP,   /* safeguard: a backup stops acknowledging before it tries to replace the leader */
  STOP_BEFORE_HANDOVER, /* safeguard: a leader stops answering before it names a successor */
  ONLY_LISTED_INHERIT,  /* safeguard: a new epoch's set is drawn from the old one's */
  ONLY_WHOLE_INHERIT,   /* safeguard: a listed member that has lost its copy does not lead */
  MAKE_COPIES_EQUAL,    /* safeguard: backups lose what the new leader lacks */
  RESTART_IS_NEW,       /* safeguard: a restarted server is a new member */
  FENCE,                /* safeguard: a set with backups is emptied only once one of its members is gone */
  SOLE_IS_FENCED,       /* safeguard: and so is that of a sole server, whose rounds need not read etcd */
  STOP_BEFORE_UNMARK,   /* safeguard: a sole server reads again before it gives up its mark */
  EMPTYING_DISCARDS,    /* safeguard: a member of an emptied set drops its old copy, even if it hears late */
  GRACE_IF_BLANK,       /* safeguard: whoever leads with a blank log begins a grace period */
  GRACE_IS_LOGGED       /* safeguard: backups learn of the grace period */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(safeguard) (OFF != safeguard)

#ifndef LAST_EPOCH
#define LAST_EPOCH 3
#endif

#define BIT(member) (1 << (member))
#define HAS(set, member) (((set) & BIT(member)) != 0)
#define ALONE(set) (((set) & ((set) - 1)) == 0)

/* The shard's record in etcd. It needs no version here: a swap that lands voids all that are in flight. */
byte epoch = 1;
byte leader;
byte in_sync;
byte emptied_in;
bool sole; /* The leader's server is marked as the only one. */
byte gone; /* Members whose server has restarted. The new process is one of the other members. */

#define NO_COPY 0
#define BLANK 1
#define FILLED 2

typedef Member {
  unsigned knows : 3; /* The latest epoch that it has heard of. */
  unsigned leads : 1;

  unsigned copy : 2;
  unsigned entry : 1;
  unsigned grace : 3; /* The epoch of the latest grace entry. */

  unsigned counted : 3;   /* Whom its rounds wait for. */
  unsigned caught_up : 3; /* Who has acknowledged while counted. A swap in flight may list any of them. */
  unsigned reads : 1;     /* Whether its rounds read etcd. */
  unsigned excused : 1;   /* It relies on its mark as sole, so an old read will do. */
  unsigned landed : 3;    /* A change to its set, until it hears of that. */

  /* Since the last request that matters: the one that makes the entry, or one that comes too late. */
  unsigned acknowledged : 3;
  unsigned has_read : 1;
  unsigned stale : 1 /* For the properties only: it came too late. */
};
Member m[3];
#define me m[_pid]

/* For the properties only. */
byte entry_epoch;
bool shown, denied;

#define ALIVE (!HAS(gone, _pid))
#define CURRENT (ALIVE && me.knows == epoch)

inline StopLeading() {
  me.leads = 0; me.counted = 0; me.caught_up = 0; me.reads = 0; me.excused = 0; me.landed = 0;
  me.acknowledged = 0; me.has_read = 0; me.stale = 0
}

inline Reset(state) { me.copy = state; me.entry = 0; me.grace = 0 }

inline CountOnly(set) { me.counted = set; me.caught_up = set; me.reads = ALONE(set) }

/* ---- Epochs ---- */

inline EnterEpoch() {
  if
  :: !HAS(in_sync, _pid) && ON(ONLY_LISTED_INHERIT) -> Reset(NO_COPY)
  :: HAS(in_sync, _pid) && emptied_in > me.knows && (ON(EMPTYING_DISCARDS) || me.copy == NO_COPY) -> Reset(BLANK)
  :: else
  fi;
  StopLeading();
  me.knows = epoch;
  if
  :: leader == _pid && (me.copy != NO_COPY || !ON(ONLY_WHOLE_INHERIT)) ->
     me.grace = (me.copy == BLANK && (ON(GRACE_IF_BLANK) || emptied_in == epoch) -> epoch : me.grace);
     me.copy = FILLED; me.leads = 1; me.has_read = 1;
     CountOnly(in_sync)
  :: else
  fi
}

inline BeginEpoch(heir, set) { epoch++; leader = heir; in_sync = set; sole = false }

/* The swaps that begin an epoch with this leader and this set. */
#define DRAWN_FROM(old, set) ((set & ~(old)) == 0 || !ON(ONLY_LISTED_INHERIT))
#define APPOINTS(heir, set) \
  /* A backup replaces the leader, or a leader without a copy makes way. */ \
  :: d_step { epoch < LAST_EPOCH && CURRENT && !me.leads && HAS(in_sync, _pid) && \
              (me.copy != NO_COPY || leader == _pid) && DRAWN_FROM(in_sync & ~BIT(leader), set) -> \
              BeginEpoch(heir, set); if :: ON(RESIGN_BEFORE_SWAP) -> EnterEpoch() :: else fi; skip } \
  /* A leader hands over, once its backups have all that it has. It may stay as one of them. */ \
  :: d_step { epoch < LAST_EPOCH && CURRENT && me.leads && ALL_HAVE_ACKNOWLEDGED && DRAWN_FROM(in_sync, set) -> \
              if :: ON(STOP_BEFORE_HANDOVER) -> StopLeading() :: else fi; BeginEpoch(heir, set) } \
  /* Anybody starts the shard again, with empty copies. */ \
  :: d_step { epoch < LAST_EPOCH && _pid == heir && (set & gone) == 0 && \
              ((ALONE(in_sync) && !(sole && ON(SOLE_IS_FENCED))) || (in_sync & gone) || !ON(FENCE)) -> \
              BeginEpoch(heir, set); emptied_in = epoch }

/* ---- Changes within an epoch ---- */

inline ChangeSet(set) {
  in_sync = set;
  m[leader].landed = (m[leader].leads && m[leader].knows == epoch -> set : m[leader].landed)
}

#define PROPOSES(set) \
  :: d_step { HAS(set, _pid) && CURRENT && me.leads && !me.landed && \
              ((set & ~me.caught_up) == 0 || !ON(CATCH_UP_FIRST)) && \
              (!ALONE(set) || me.reads || !ON(READ_WHILE_REMOVING)) -> ChangeSet(set) }

/* ---- Rounds ---- */

inline BeginRound() {
  me.acknowledged = (ON(ROUND_AFTER_REQUEST) -> 0 : me.acknowledged);
  me.has_read = epoch == me.knows || me.excused;
  me.stale = epoch > me.knows
}

inline Replicate(other) {
  m[other].entry = me.entry || (m[other].entry && !ON(MAKE_COPIES_EQUAL));
  m[other].grace = (ON(GRACE_IS_LOGGED) -> me.grace : 0);
  m[other].copy = FILLED;
  me.acknowledged = me.acknowledged | BIT(other)
}

#define WAITED_FOR (me.counted & ~BIT(_pid))
#define ALL_HAVE_ACKNOWLEDGED ((me.acknowledged & WAITED_FOR) == WAITED_FOR)
#define ROUND_IS_DONE (me.leads && (me.has_read || !me.reads || !ON(READ_WHEN_ALONE)) && \
                       (ALL_HAVE_ACKNOWLEDGED || (me.acknowledged && !ON(ALL_ACKNOWLEDGE))))

inline Answer() {
  assert(!me.stale); /* Fresh */
  shown = shown || me.entry;
  denied = denied || (!me.entry && entry_epoch && entry_epoch < me.knows && entry_epoch >= me.grace);
  assert(!(shown && denied)) /* Decided */
}

/* What a leader may do about one of the others: send it the log, copy the shard to it, or stop counting it. */
#define LISTENS(other) (me.leads && !HAS(gone, other) && m[other].knows == me.knows)
#define TOWARDS(other) \
  :: d_step { LISTENS(other) && HAS(me.counted, other) && m[other].copy != NO_COPY -> Replicate(other) } \
  :: d_step { LISTENS(other) && CURRENT && !me.landed && !me.excused && !HAS(me.counted, other) -> \
              me.counted = me.counted | BIT(other); me.caught_up = me.counted; Replicate(other); \
              me.reads = me.reads && ON(READ_WHILE_ADDING) } \
  :: d_step { me.leads && (HAS(in_sync, other) -> !ON(REMOVE_IN_ETCD_FIRST) : !ON(SWAPS_LAND_LATE)) -> \
              me.counted = me.counted & ~BIT(other) }

active [3] proctype Server() {
  if
  :: d_step { _pid == 0 -> in_sync = 1; Reset(FILLED); EnterEpoch(); skip }
  :: _pid != 0 && in_sync
  fi;
  do
  :: d_step { ALIVE && me.knows < epoch -> EnterEpoch(); skip }
  APPOINTS(0, 1) APPOINTS(0, 3) APPOINTS(0, 5) APPOINTS(0, 7)
  APPOINTS(1, 2) APPOINTS(1, 3) APPOINTS(1, 6) APPOINTS(1, 7)
  APPOINTS(2, 4) APPOINTS(2, 5) APPOINTS(2, 6) APPOINTS(2, 7)

  PROPOSES(1) PROPOSES(2) PROPOSES(3) PROPOSES(4) PROPOSES(5) PROPOSES(6) PROPOSES(7)
  /* It is about to propose that its last backup go. */
  :: d_step { CURRENT && me.leads && !me.reads -> me.reads = 1 }
  :: d_step { me.landed -> CountOnly(me.landed); me.acknowledged = me.acknowledged & me.landed; me.landed = 0 }
  /* It knows of no other server; then it learns of one. */
  :: d_step { CURRENT && me.leads && ALONE(me.counted) && ALONE(in_sync) && !sole -> sole = true; me.excused = 1 }
  :: d_step { me.excused -> me.excused = 0 }
  :: d_step { CURRENT && me.leads && sole && (!me.excused || !ON(STOP_BEFORE_UNMARK)) -> sole = false }
  /* A backup's copy is spoiled, and it leaves the set. */
  :: d_step { !me.leads && me.copy != NO_COPY -> Reset(NO_COPY) }
  :: d_step { CURRENT && me.copy == NO_COPY && leader != _pid && HAS(in_sync, _pid) -> ChangeSet(in_sync & ~BIT(_pid)) }

  TOWARDS((_pid + 1) % 3)
  TOWARDS((_pid + 2) % 3)
  :: d_step { me.leads && !entry_epoch -> BeginRound(); me.entry = 1; entry_epoch = me.knows }
  :: d_step { me.leads && epoch > me.knows -> BeginRound() }
  :: d_step { ROUND_IS_DONE -> Answer() }

  /* Its server restarts. */
  :: d_step { ALIVE && ON(RESTART_IS_NEW) -> StopLeading(); Reset(NO_COPY); me.knows = 0; gone = gone | BIT(_pid) }
  :: d_step { !ON(RESTART_IS_NEW) -> StopLeading(); Reset(FILLED); me.knows = 0 }
  od
}
