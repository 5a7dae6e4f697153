/*
 * Answering a lookup after a quick round (R8, R9), as src/meta/quick_rounds.cc and src/meta/replication do it.
 *
 * handover.pml shows that ordinary rounds and changes of leader are sound, so those are simplified here. Any step
 * may be put off for ever. There is one key, which is published and then taken away, by a Remove, an expiry or a
 * replacement. There is one lookup of it, at any leader and any time. A Clear is confirmed only once etcd's leader
 * knows of it, so Fresh covers that.
 *
 *   Fresh.   A lookup that arrives after etcd has begun a later epoch is never answered.
 *   Final.   Every later leader knows at least as much of the key as the answer did.
 *   Leased.  If the answer was a hit, every later leader knows its lease. One that starts empty waits it out.
 */

mtype = {
  NONE,
  ALL_ACKNOWLEDGE,       /* safeguard: an answer waits for every backup */
  RESIGNED_IS_SILENT,    /* safeguard: a backup that has proposed a takeover acknowledges no quick round */
  SAME_EPOCH,            /* safeguard: nor does one that has left the round's epoch */
  NOT_WHEN_ALONE,        /* safeguard: there is no shortcut once the last backup's removal is proposed */
  NOT_PAST_A_LEARNER,    /* safeguard: nor while a learner has a snapshot */
  PUBLISH_UNSETTLES,     /* safeguard: nor for a key whose record some backup may lack */
  REMOVAL_UNSETTLES,     /* safeguard: nor for one whose record some backup may still have */
  INHERITANCE_UNSETTLES, /* safeguard: nor before a new leader's first round is done */
  RECORD_FIRST,          /* safeguard: a backup applies what is committed before it applies the lease */
  LATE_LEASE_IS_LOGGED   /* safeguard: an answer that waits for the log after all puts its lease there */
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

/* The shard's record in etcd. */
byte epoch = 1;
byte leader;
byte in_sync;

#define ABSENT 0
#define PUBLISHED 1
#define TAKEN 2

typedef Member {
  unsigned knows : 3; /* The latest epoch that it has heard of. */
  unsigned leads : 1;
  unsigned has_copy : 1;
  unsigned resigned : 1;

  /* Its log, with the tail. */
  unsigned key : 2;
  unsigned logged : 1; /* It has the lease. */

  unsigned indexed : 1; /* Its index has, or has had, the record. */
  unsigned applied : 1; /* And the lease, though its log may not. */

  unsigned listed : 3;       /* The set, as the leader last heard. */
  unsigned learner : 3;
  unsigned may_be_alone : 1;
  unsigned acknowledged : 3; /* Who has all of its log. */
  unsigned unsettled : 1
};
Member m[3];
#define me m[_pid]

/* The lookup. */
byte asked_in; /* Its leader's epoch. */
byte asked_of;
byte found;
byte awaited;
bool shortcut;
bool overdue; /* It waits for the log. */

/* For the properties only. */
bool stale, answered;
bool regressed, forgot; /* Some later leader knew less of the key, or lacked the lease. */

#define CURRENT (me.knows == epoch)
#define KNOWS_LEASE(member) (m[member].key != ABSENT && (m[member].logged || m[member].applied))

inline Check() {
  assert(!answered || !stale);                         /* Fresh */
  assert(!answered || !regressed);                     /* Final */
  assert(!answered || found != PUBLISHED || !forgot)   /* Leased */
}

inline DropCopy() { me.has_copy = 0; me.key = 0; me.logged = 0; me.indexed = 0; me.applied = 0 }

inline SendAway() { shortcut = shortcut && asked_of != _pid; overdue = overdue && asked_of != _pid }

inline EnterEpoch() {
  SendAway();
  if
  :: !HAS(in_sync, _pid) -> DropCopy()
  :: else
  fi;
  me.knows = epoch; me.resigned = 0; me.learner = 0;
  me.leads = leader == _pid && me.has_copy;
  me.listed = (me.leads -> in_sync : 0);
  me.may_be_alone = me.leads && ALONE(in_sync);
  me.acknowledged = 0;
  me.unsettled = me.leads && ON(INHERITANCE_UNSETTLES);
  if
  :: me.leads ->
     me.indexed = me.key != ABSENT;
     regressed = regressed || (asked_in && me.key < found);
     forgot = forgot || (asked_in && !KNOWS_LEASE(_pid));
     Check()
  :: else
  fi
}

#define COUNTED ((me.listed | me.learner) & ~BIT(_pid))
#define ROUND_IS_DONE (me.leads && (me.acknowledged & COUNTED) == COUNTED && (CURRENT || !me.may_be_alone))

/* A backup replaces the leader. Or the leader hands over, once every backup has its log, and stays as one. */
#define APPOINTS(heir, set) \
  :: d_step { epoch < LAST_EPOCH && CURRENT && !me.leads && me.has_copy && HAS(in_sync, _pid) && \
              (set & ~(in_sync & ~BIT(leader))) == 0 -> me.resigned = 1; epoch++; leader = heir; in_sync = set } \
  :: d_step { epoch < LAST_EPOCH && CURRENT && ROUND_IS_DONE && (set & ~in_sync) == 0 -> \
              me.leads = 0; SendAway(); epoch++; leader = heir; in_sync = set }

#define FOLLOWS(other) (me.leads && m[other].knows == me.knows && !m[other].resigned)
#define TOWARDS(other) \
  /* The log. */ \
  :: d_step { FOLLOWS(other) && HAS(COUNTED, other) && m[other].has_copy -> \
              m[other].key = me.key; m[other].logged = me.logged; me.acknowledged = me.acknowledged | BIT(other) } \
  /* A snapshot, and the swap that lists the learner. */ \
  :: d_step { FOLLOWS(other) && CURRENT && !me.learner && !HAS(me.listed | in_sync, other) -> \
              me.learner = BIT(other); me.acknowledged = me.acknowledged | BIT(other); \
              m[other].has_copy = 1; m[other].key = me.key; m[other].logged = me.logged; \
              m[other].applied = me.applied; m[other].indexed = me.indexed } \
  :: d_step { me.leads && CURRENT && HAS(me.learner, other) && me.listed == in_sync -> in_sync = in_sync | BIT(other) } \
  /* The swap that drops a backup. */ \
  :: d_step { me.leads && CURRENT && HAS(in_sync, other) && me.listed == in_sync -> \
              in_sync = in_sync & ~BIT(other); me.may_be_alone = ALONE(in_sync) }

active [3] proctype Server() {
  if
  :: d_step { _pid == 0 -> in_sync = 1; me.has_copy = 1; EnterEpoch(); skip }
  :: _pid != 0 && in_sync
  fi;
  do
  :: d_step { me.knows < epoch -> EnterEpoch(); skip }
  APPOINTS(0, 1) APPOINTS(0, 3) APPOINTS(0, 5) APPOINTS(0, 7)
  APPOINTS(1, 2) APPOINTS(1, 3) APPOINTS(1, 6) APPOINTS(1, 7)
  APPOINTS(2, 4) APPOINTS(2, 5) APPOINTS(2, 6) APPOINTS(2, 7)
  /* An outsider starts a lone leader's shard again. Its grace period covers what it lacks, so the model ends. */
  :: d_step { epoch < LAST_EPOCH && ALONE(in_sync) && !HAS(in_sync, _pid) ->
              epoch = LAST_EPOCH; leader = 3; in_sync = 8 }
  /* The leader hears of its swap. */
  :: d_step { me.leads && CURRENT && me.listed != in_sync ->
              me.listed = in_sync; me.learner = me.learner & ~in_sync; me.may_be_alone = ALONE(in_sync);
              me.acknowledged = me.acknowledged & COUNTED }

  TOWARDS((_pid + 1) % 3)
  TOWARDS((_pid + 2) % 3)
  :: d_step { me.leads && me.key < TAKEN ->
              me.key++; me.indexed = 1; me.acknowledged = 0;
              me.unsettled = me.unsettled || (me.key == PUBLISHED -> ON(PUBLISH_UNSETTLES) : ON(REMOVAL_UNSETTLES)) }
  :: d_step { ROUND_IS_DONE && me.unsettled -> me.unsettled = 0 }

  /* The desk decides the lookup. */
  :: d_step { me.leads && !asked_in ->
              asked_in = me.knows; asked_of = _pid; stale = !CURRENT; found = me.key;
              me.applied = found == PUBLISHED; awaited = me.listed & ~BIT(_pid);
              shortcut = awaited && !me.unsettled && (!me.may_be_alone || !ON(NOT_WHEN_ALONE)) &&
                         (!me.learner || !ON(NOT_PAST_A_LEARNER)) }
  /* A backup's desk acknowledges, however late the round reaches it. */
  :: d_step { HAS(awaited, _pid) && me.has_copy && (!me.resigned || !ON(RESIGNED_IS_SILENT)) &&
              ((me.knows == asked_in && !me.leads) || !ON(SAME_EPOCH)) ->
              me.indexed = me.indexed || (found != ABSENT && ON(RECORD_FIRST));
              me.applied = found == PUBLISHED && me.indexed;
              awaited = (ON(ALL_ACKNOWLEDGE) -> awaited & ~BIT(_pid) : 0) }
  :: d_step { shortcut && asked_of == _pid && !awaited -> shortcut = false; answered = true; Check() }
  /* There was no shortcut, or the leader gives it up. Its round may still reach the backups. */
  :: d_step { me.leads && asked_of == _pid && asked_in == me.knows && !answered && !overdue ->
              shortcut = false; overdue = true; me.acknowledged = 0;
              me.logged = found == PUBLISHED && ON(LATE_LEASE_IS_LOGGED) }
  :: d_step { overdue && asked_of == _pid && ROUND_IS_DONE -> overdue = false; answered = true; Check() }
  od
}
