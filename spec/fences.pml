/*
 * Who may still answer, and who notices, when a metadata server is replaced or etcd goes back (R10, R12). It follows
 * membership.cc, record_store.cc and witnesses.cc in src/meta/control. holds.pml has the order of calls.
 *
 * There are etcd, two servers, three nodes with notebooks, and one key that is stored at first. A leader stands for
 * itself and the backups that are cut off with it, so it answers without etcd until one of its set turns away. Servers
 * crash, restart, lose etcd and get namesakes any number of times. etcd is restored once, from a snapshot or from
 * copies of its disks, and nobody runs `kvtarn recover`.
 *
 *   Final.   A confirmed Remove binds every server, unless it was lost, or confirmed before a restore was noticed.
 *   Held.    A lost Remove binds every leader since the restore until a release, if etcd came from a snapshot, or
 *            if most notebooks show the loss, however late their nodes report.
 *   Quiet.   There are no more holds than restores. So a power cut needs no operator.
 *
 * Each of these flags asks for more than is promised, and must fail:
 *   OLDER_DISKS    Held, whatever the notebooks show.
 *   LATE_JOINER    Final, though a server of the lost history is not in the backup.
 *   BUSY_ETCD      Held, though others fill a restored etcd's log before any server looks at it.
 *
 * COUNTERSIGNED is a design that is not built (journal/unwitnessed-rebuilds.md). A Remove waits for most notebooks, and Held
 * is asked of any restore that no server outlives. It holds, and fails with FORGETFUL: a node loses its notebook then too.
 */

mtype = {
  NONE,
  GAUGE,          /* safeguard: a server holds if etcd's slack has fallen below the record's bound */
  NOTE_LEAST,     /* safeguard: the bound is the least that the slack can have been */
  TEST_MOST,      /* safeguard: it is compared with the most that the slack can be */
  SAME_RECORD,    /* safeguard: as of the record that came with the gauge, and not of a later one */
  NEW_BOUND,      /* safeguard: a hold voids the bound */
  AWAIT_HALF,     /* safeguard: a rebuild waits for half of the notebooks */
  HIDE_TILL_HALF, /* safeguard: if it goes on without them, older objects miss */
  NAME_IS_WEAK,   /* safeguard: a namesake on another address fences nothing */
  AWAIT_FENCE,    /* safeguard: after a hold has begun, a Remove waits until every listed server is fenced */
  FENCE_OUTLASTS, /* safeguard: a release does not end that wait */
  NO_CLAIM        /* safeguard: nobody is told to repeat nothing, though every server has given back what it knew */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(x) (OFF != x)
#define BIT(x) (1 << (x))
#define HAS(set, x) ((set) >> (x) & 1)
#define NOBODY 2
#define NO_BOUND 0
#define FRESH_LOG 1  /* The slack after a snapshot's restore. Every earlier bound is above it. */
#define FIRST_SLACK 4
#define GROWTH 3     /* It grows by this once in each of etcd's lives. */

/* Sets of servers are bit masks. `set` lacks a member that etcd shows to be gone. */
typedef Etcd { byte leader, set, listed, unfenced, bound, slack; bool bar, held };
Etcd etcd, backup;
bool backed_up, restored, from_snapshot;
byte holds;

/* Servers. `set_of` is the set with which one leads, or zero. `knows_loss` means that it has seen a lost version. */
byte running, connected, has_copy, has_key, set_of[2], saw_since_backup, knows_loss, wrote_bar, led_since_restore;
byte gauged, has_fallen, gauge_slack[2];
byte rebuilding, reports;

/* Nodes: how many notebooks have a version from after the backup. */
byte witnesses;

/* What only the judge knows. */
bool binding, lost, most_can_tell;
hidden byte removed_stays_removed, lost_remove_is_held, no_false_alarm;
#define CHECK(name, condition) name = (condition); assert(name)

inline copy(to, from) {
  to.leader = from.leader; to.set = from.set; to.listed = from.listed; to.unfenced = from.unfenced;
  to.bound = from.bound; to.slack = from.slack; to.bar = from.bar; to.held = from.held
}
inline take(from, s) { from = from & ~BIT(s) }
inline stop_leading(s) { set_of[s] = 0; take(led_since_restore, s); take(rebuilding, s) }
inline lapse(s) { take(connected, s); take(gauged, s); take(has_fallen, s); gauge_slack[s] = 0 }
inline stop(s) {
  take(running, s); lapse(s); stop_leading(s); take(has_copy, s); take(has_key, s); take(saw_since_backup, s);
  take(knows_loss, s); take(wrote_bar, s)
}
inline strike(s) { take(etcd.set, s); take(etcd.unfenced, s) }
inline swap(s) { if :: backed_up && !restored -> saw_since_backup = saw_since_backup | BIT(s) :: else fi }
inline hold() {
  holds++; CHECK(no_false_alarm, holds <= restored);
  witnesses = 0; most_can_tell = false; /* To save states. */
  etcd.held = true; etcd.unfenced = etcd.listed;
  if :: ON(NEW_BOUND) -> etcd.bound = NO_BOUND :: else fi;
  has_fallen = 0
}
inline hold_once() { if :: !holds -> hold() :: else fi }
inline lead(s) {
  etcd.leader = s; etcd.set = BIT(s); set_of[s] = BIT(s); swap(s);
  if :: restored -> led_since_restore = led_since_restore | BIT(s) :: else fi
}

#define OTHER (1 - me)
#define TALKS HAS(connected, me)
#define LEADS (TALKS && set_of[me] && etcd.leader == me)
/* Entries on their way put each bound one or two away from the slack. */
#define MOST (gauge_slack[me] + (ON(TEST_MOST) -> 1 : -2))
#define LEAST (gauge_slack[me] + (ON(NOTE_LEAST) -> -1 : 2))

proctype server(byte me) {
end:
  do
  :: d_step { HAS(running, me) -> stop(me) }
  :: d_step { TALKS -> lapse(me) }
  /* A new process on its address. */
  :: d_step { !HAS(running, me) -> running = running | BIT(me); etcd.listed = etcd.listed | BIT(me); strike(me) }
  /* `kvtarn retire --dead` */
  :: d_step { !HAS(running, me) -> take(etcd.listed, me); strike(me) }
  /* A namesake, which asks it in vain for a sign of life. */
  :: d_step { !TALKS && !ON(NAME_IS_WEAK) -> take(etcd.listed, me); strike(me) }
  /* It finds etcd behind, gives back what it knows, and exits. */
  :: d_step { HAS(knows_loss, me) ->
       hold_once(); take(etcd.unfenced, me); etcd.bar = etcd.bar || HAS(wrote_bar, me); stop(me) }
  /* Otherwise it gauges the slack, and then begins an era. */
  :: d_step { HAS(running & ~knows_loss & ~connected & ~gauged, me) ->
       gauged = gauged | BIT(me); gauge_slack[me] = etcd.slack;
       if :: ON(GAUGE) && MOST < etcd.bound -> has_fallen = has_fallen | BIT(me) :: else fi }
  :: d_step { HAS(gauged, me) ->
       if :: HAS(has_fallen, me) || !ON(SAME_RECORD) && MOST < etcd.bound -> hold() :: else fi;
       if :: LEAST > etcd.bound -> etcd.bound = LEAST :: else fi;
       lapse(me); connected = connected | BIT(me); swap(me);
       if :: etcd.leader != me -> stop_leading(me) :: else fi;
       if :: !HAS(etcd.set, me) -> take(has_copy, me); take(has_key, me) :: else fi }
  /* It follows the record. */
  :: d_step { TALKS && HAS(etcd.unfenced, me) ->
       take(etcd.unfenced, me); if :: etcd.leader != me -> stop_leading(me) :: else fi }
  /* A leader drops its backup. A backup takes over, which stops the leader if that still counts on it. */
  :: d_step { LEADS && HAS(etcd.set, OTHER) -> lead(me) }
  :: d_step { TALKS && etcd.leader != me && HAS(etcd.set & has_copy, me) ->
       if :: HAS(set_of[OTHER], me) -> stop_leading(OTHER) :: else fi;
       lead(me) }
  /* A rebuild, once etcd shows that the old set is gone. The nodes then report, one by one. */
  :: d_step { TALKS && !etcd.set && HAS(etcd.listed, me) ->
       lead(me); take(has_key, me); has_copy = has_copy | BIT(me); rebuilding = BIT(me); reports = 0 }
  :: d_step { LEADS && HAS(rebuilding, me) && restored && witnesses -> hold_once() }
  :: d_step { LEADS && HAS(rebuilding, me) && reports < 2 && reports + (restored -> witnesses : 0) < 3 -> reports++ }
  /* It has waited for 12 s. That changes nothing for the key, which stays hidden. */
  :: d_step { LEADS && HAS(rebuilding, me) && reports == 1 && !ON(HIDE_TILL_HALF) -> reports = 2 }
  :: d_step { LEADS && HAS(rebuilding, me) && reports && (reports >= 2 || !ON(AWAIT_HALF)) ->
       rebuilding = 0; reports = 0; if :: !etcd.bar -> has_key = has_key | BIT(me) :: else fi }
  /* Remove */
  :: d_step { LEADS && !HAS(rebuilding, me) && (!etcd.unfenced || !ON(AWAIT_FENCE)) ->
       etcd.bar = true; wrote_bar = wrote_bar | BIT(me); has_key = has_key & ~set_of[me]; swap(me);
#ifdef COUNTERSIGNED
       if :: backed_up && !restored -> witnesses = 2 :: else fi;
#endif
       if :: !restored || holds -> binding = true :: else fi }
  /* A heartbeat brings a notebook up to date. */
  :: d_step { TALKS && !restored && HAS(saw_since_backup, me) && witnesses < 2 -> witnesses++ }
  /* Lookup. A leader without etcd knows of no hold. */
  :: d_step { set_of[me] && HAS(has_key, me) && !(TALKS && etcd.held) ->
       CHECK(removed_stays_removed, !binding);
#ifdef OLDER_DISKS
       CHECK(lost_remove_is_held, !(lost && LEADS));
#endif
       CHECK(lost_remove_is_held, !(lost && LEADS && (from_snapshot || holds || most_can_tell))) }
  od
}

inline restore(snapshot) {
  restored = true; from_snapshot = snapshot; lost = binding && !backup.bar; binding = backup.bar;
  knows_loss = saw_since_backup; saw_since_backup = 0; lapse(0); lapse(1); rebuilding = 0; reports = 0;
  /* Only a rebuild waits for the notebooks. A server that kept its copy listens for 1.5 s, as holds.pml has it. */
  most_can_tell = witnesses >= 2 && !running;
#ifdef COUNTERSIGNED
  most_can_tell = !running;
#endif
#ifdef FORGETFUL
  if :: witnesses -> witnesses-- :: else fi;
#endif
  copy(etcd, backup);
  if :: snapshot -> etcd.slack = FRESH_LOG; witnesses = 0; most_can_tell = false :: else fi;
  backup.leader = 0; backup.set = 0; backup.listed = 0; backup.bound = 0; backup.slack = 0; backup.bar = false
}

#define MAY_GROW (etcd.slack == (from_snapshot -> FRESH_LOG : FIRST_SLACK))

init {
  d_step {
    etcd.set = 3; etcd.listed = 3; etcd.slack = FIRST_SLACK; etcd.bound = FIRST_SLACK - 1;
    running = 3; connected = 3; has_copy = 3; has_key = 3; set_of[0] = 3
  }
  atomic { run server(0); run server(1) }
end:
  do
#ifdef LATE_JOINER
  :: d_step { !backed_up -> backed_up = true; copy(backup, etcd); take(backup.listed, 0); take(backup.set, 0) }
#else
  :: d_step { !backed_up && etcd.listed == 3 -> backed_up = true; copy(backup, etcd) }
#endif
  :: d_step { backed_up && !restored -> restore(true) }
  :: d_step { backed_up && !restored -> restore(false) }
  /* Entries that add no revision. */
#ifdef BUSY_ETCD
  :: d_step { MAY_GROW -> etcd.slack = etcd.slack + GROWTH }
#else
  :: d_step { connected && MAY_GROW -> etcd.slack = etcd.slack + GROWTH }
#endif
  /* `kvtarn release`, which says that it may undo what was lost. */
  :: d_step { etcd.held ->
       etcd.held = false;
       if :: ON(NO_CLAIM) || etcd.unfenced -> lost = false :: else fi;
       if :: !ON(FENCE_OUTLASTS) -> etcd.unfenced = 0 :: else fi }
  od
}
