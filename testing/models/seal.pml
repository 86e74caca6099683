/*
 * Reserve, seal, open: promise 7.
 *
 * Two logs share a topic of two positions, and split, move and merge its lanes in any order. Any
 * message may be late, repeated or lost. A log may change leader at any step; a deposed leader
 * never finds out, and goes on answering from what it knew. A merge may have a parent in the other
 * log, which its reservation freezes.
 *
 * Always:     each position belongs to exactly one lane that is open or about to open.
 * In the end: every lane that a seal names has opened, and no reservation or frozen lane is left.
 */
#define ATTEMPTS 3
#define EVENTS   4 /* Attempts to seal, failovers, lost Opens and repeated Reserves, together. */
#define LANES    (1 + 3 * ATTEMPTS)

#define NONE 255
#define BOTH 3 /* A range is a set of positions, one bit each. */

mtype = { FREE, RESERVED, OPEN, FROZEN, SEALED, CANCELLED };
mtype = { IDLE, RESERVING, PROPOSED, COMMITTED, DROPPED };

typedef Lane {
  mtype state = FREE;
  bit log;
  byte range;          /* Empty until a seal names the lane. */
  byte attempt = NONE; /* What it was reserved for. */
  byte freezes = NONE; /* The lane that this reservation froze. */
  bit merged;          /* The other log has committed a seal of it. */
  bit openSent, cancelSent
}

typedef Attempt {
  mtype state = IDLE;
  bit log;
  byte term;
  byte parent, partner = NONE; /* Only a merge has a partner. */
  byte far = NONE;             /* Or it has one in the other log. */
  byte leaving;                /* The part of the range that goes to a lane of its own. */
  byte remote = NONE;          /* That lane, if it is reserved in the other log. */
  byte reserves;               /* How often the other log has acted on the request. */
  bit underWay;                /* As its own leader sees it. */
  byte knownFrom               /* The first term whose leader has applied the seal. */
}

Lane lane[LANES];
Attempt attempt[ATTEMPTS];
byte lanes, attempts, events;
byte term[2];
bool serving[2]; /* Whether the leader has committed an entry of its own term. */
hidden byte i, owned;

#define mayAttempt  (attempts < ATTEMPTS && events < EVENTS)
#define pending(a)  (attempt[a].state == RESERVING || attempt[a].state == PROPOSED)
#define ends(a, l)  (pending(a) && (attempt[a].parent == l || attempt[a].partner == l))
#define sealable(l) (lane[l].state == OPEN && serving[lane[l].log] \
                     && !ends(0, l) && !ends(1, l) && !ends(2, l))

inline checkOwned() {
  owned = 0;
  for (i : 0 .. LANES - 1) {
    if
    :: lane[i].state == OPEN || lane[i].state == RESERVED ||
       lane[i].state == FROZEN && !lane[i].merged ->
         assert((owned & lane[i].range) == 0);
         owned = owned | lane[i].range
    :: else
    fi
  }
  assert(owned == BOTH)
}

inline openLocally(inLog, positions) {
  if
  :: positions != 0 ->
       lane[lanes].state = OPEN; lane[lanes].log = inLog; lane[lanes].range = positions;
       printf("  lane %d opens on %d\n", lanes, positions);
       lanes++
  :: else
  fi
}

/* The seal record. Children in the same log open in the record itself. */
inline applySeal(a) {
  printf("log %d commits the seal of lane %d\n", a.log, a.parent);
  a.state = COMMITTED; a.knownFrom = term[a.log];
  lane[a.parent].state = SEALED;
  if
  :: a.partner != NONE ->
#ifndef BROKEN_MERGE_SEALS_ONE_PARENT
       lane[a.partner].state = SEALED;
#endif
       openLocally(a.log, BOTH)
  :: a.far != NONE ->
       lane[a.far].merged = 1;
       openLocally(a.log, BOTH & ~a.leaving); lane[a.remote].range = a.leaving
  :: else ->
       openLocally(a.log, lane[a.parent].range & ~a.leaving);
       if
       :: a.remote != NONE -> lane[a.remote].range = a.leaving
       :: else -> openLocally(a.log, a.leaving)
       fi
  fi;
  checkOwned()
}

inline begin(l, how, positions) {
  attempt[attempts].state = how; attempt[attempts].underWay = 1;
  attempt[attempts].log = lane[l].log; attempt[attempts].term = term[lane[l].log];
  attempt[attempts].parent = l; attempt[attempts].leaving = positions;
  printf("attempt %d: the leader of term %d will seal lane %d\n", attempts, term[lane[l].log], l);
  attempts++; events++
}

#define me   lane[l]
#define mine attempt[me.attempt]
#define named(t) (mine.state == COMMITTED && mine.remote == l && mine.knownFrom <= t)

#ifdef BROKEN_CANCEL_UNDER_WAY
#define busy(t) false
#else
#define busy(t) (t == mine.term && mine.underWay)
#endif

#ifdef BROKEN_OLDER_LEADER_ANSWERS
#define recent(t) true
#else
#define recent(t) (t >= mine.term)
#endif

#ifdef BROKEN_ANSWER_BEFORE_SERVING
#define served(t) (t <= term[mine.log])
#else
#define served(t) (t < term[mine.log] || t == term[mine.log] && serving[mine.log])
#endif

#define cancels(t) (served(t) && recent(t) && !busy(t) && !named(t))

#ifdef BROKEN_NEW_LEADER_FORGETS_OPEN
#define owesOpen (named(term[mine.log]) && term[mine.log] == mine.term)
#else
#define owesOpen (named(term[mine.log]) && serving[mine.log])
#endif

#ifdef BROKEN_OPEN_WITHOUT_RESERVATION
#define mayOpen (me.state != OPEN)
#else
#define mayOpen (me.state == RESERVED)
#endif

#ifdef BROKEN_MERGE_WITHOUT_FREEZE
#define HELD OPEN
#else
#define HELD FROZEN
#endif

#ifdef BROKEN_FREEZE_A_SEALED_LANE
#define mayFreeze(l) (lane[l].state != FROZEN)
#else
#define mayFreeze(l) (lane[l].state == OPEN)
#endif

#ifdef BROKEN_SEAL_A_FROZEN_LANE
#define isOpen(l) true
#else
#define isOpen(l) ((l) == NONE || lane[l].state == OPEN)
#endif

#define parentsOpen(a) (isOpen(a.parent) && isOpen(a.partner))

inline thaw(to) {
  if
  :: me.freezes != NONE -> lane[me.freezes].state = to
  :: else
  fi
}

/* With a lane of the other log, which was once reported as quiet. */
inline beginAcrossLogs(childRange) {
  for (i : 0 .. LANES - 1) {
    if
    :: mayAttempt && sealable(l) && lane[i].range == 2 && lane[i].log != me.log &&
       (lane[i].state == OPEN || lane[i].state == FROZEN) ->
         attempt[attempts].far = i; begin(l, RESERVING, childRange)
    :: else
    fi
  }
  skip
}

proctype OfLane(byte l) {
end:
  do
  /* A leader starts a split, a move or a merge. */
  :: d_step { mayAttempt && sealable(l) && me.range == BOTH -> begin(l, RESERVING, 1) }
  :: d_step { mayAttempt && sealable(l) -> begin(l, RESERVING, me.range) }
  :: d_step { mayAttempt && sealable(l) && me.range == 1 ->
       for (i : 0 .. LANES - 1) {
         if
         :: sealable(i) && lane[i].range == 2 && lane[i].log == me.log ->
              attempt[attempts].partner = i; begin(l, PROPOSED, 0)
         :: else
         fi
       }
       skip /* A d_step may not end in a loop. */ }
  :: d_step { mayAttempt && sealable(l) && me.range == 1 -> beginAcrossLogs(0) }
  :: d_step { mayAttempt && sealable(l) && me.range == 1 -> beginAcrossLogs(BOTH) }

#ifdef BROKEN_THAW_ON_TIMEOUT
  :: d_step { me.state == FROZEN -> me.state = OPEN; checkOwned() }
#endif

  /* The parent's leader hears of this reservation, and proposes the seal. */
  :: d_step { me.attempt != NONE && mine.state == RESERVING ->
#ifdef BROKEN_OPEN_BEFORE_COMMIT
       me.openSent = 1; me.range = mine.leaving;
#endif
       mine.remote = l; mine.state = PROPOSED }

  /* It sends Open until that is acknowledged. A copy may arrive at any later time. */
  :: d_step { me.state == RESERVED && !me.openSent && owesOpen -> me.openSent = 1 }
  :: d_step { me.state == RESERVED && me.openSent && events < EVENTS -> me.openSent = 0; events++ }
  :: d_step { me.openSent && serving[me.log] && mayOpen ->
       printf("log %d opens lane %d\n", me.log, l);
       me.state = OPEN; thaw(SEALED); checkOwned() }

  /* The holder asks about it again, and reaches the leader of any term. That may cancel it. */
  :: d_step { me.state == RESERVED && !me.cancelSent && (cancels(0) || cancels(1) || cancels(2)) ->
       me.cancelSent = 1 }
  :: d_step { me.state == RESERVED && me.cancelSent && serving[me.log] ->
       printf("log %d cancels lane %d\n", me.log, l);
       me.state = CANCELLED; thaw(OPEN); checkOwned() }
  od
}

#define it attempt[a]

proctype OfAttempt(byte a) {
end:
  do
  /* The other log reserves a fresh lane each time that the request reaches it. */
  :: d_step { (it.far == NONE && it.leaving != 0 || it.far != NONE && mayFreeze(it.far)) &&
              serving[1 - it.log] && (it.reserves == 0 || events < EVENTS) ->
       events = events + (it.reserves > 0); it.reserves++;
       printf("log %d reserves lane %d for attempt %d\n", 1 - it.log, lanes, a);
       lane[lanes].state = RESERVED; lane[lanes].log = 1 - it.log; lane[lanes].attempt = a;
       if
       :: it.far != NONE -> lane[lanes].freezes = it.far; lane[it.far].state = HELD
       :: else
       fi;
       lanes++ }

  /* No answer in time: a split falls back on its own log, and a move or a merge gives up. */
  :: d_step { it.state == RESERVING && it.far == NONE && it.leaving != lane[it.parent].range ->
       it.state = PROPOSED }
  :: d_step { it.state == RESERVING -> it.state = DROPPED; it.underWay = 0 }

  :: d_step { it.state == PROPOSED && it.term == term[it.log] && parentsOpen(it) ->
       it.underWay = 0; applySeal(it) }
  :: d_step { it.state == PROPOSED && it.term == term[it.log] && !parentsOpen(it) ->
       it.underWay = 0; it.state = DROPPED }

  /* The next leader finds the seal in its log, or does not. The old one stays in doubt. */
  :: d_step { it.state == PROPOSED && it.term < term[it.log] && parentsOpen(it) -> applySeal(it) }
  :: d_step { pending(a) && it.term < term[it.log] -> it.state = DROPPED }
  od
}

#define unsettled(a) (pending(a) && attempt[a].log == g)

proctype OfLog(bit g) {
end:
  do
  :: d_step { serving[g] && term[g] < 2 && events < EVENTS ->
       events++; term[g]++; serving[g] = false;
       printf("log %d elects the leader of term %d\n", g, term[g]) }
  :: d_step { !serving[g] && !unsettled(0) && !unsettled(1) && !unsettled(2) -> serving[g] = true }
  od
}

init {
  atomic {
    openLocally(0, BOTH);
    serving[0] = true; serving[1] = true;
    for (i : 0 .. LANES - 1) { run OfLane(i) }
    for (i : 0 .. ATTEMPTS - 1) { run OfAttempt(i) }
    run OfLog(0); run OfLog(1)
  }
  timeout;
  d_step { for (i : 0 .. LANES - 1) { assert(lane[i].state != RESERVED && lane[i].state != FROZEN) } }
}
