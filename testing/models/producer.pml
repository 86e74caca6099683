/*
 * The producer's resend rules: promises 2 and 4.
 *
 *        /- 1 -\            One producer pipelines messages to two positions, while their lane is
 *     0 <       > 3 - 4     split, merged and moved. Any append or answer may be late, repeated,
 *        \- 2 -/            overtaken or lost. A deadline may pass, and the application may then resend.
 *
 * Always:     a message is stored at most once, in its position's send order, after no gap that the
 *             application had not been told of. "Saved" and "not written" are true.
 *             The producer stops only if it has a clone.
 * In the end: every message has its answer.
 *
 * A producer may confirm the numbers that it no longer waits for. A log may learn of that at any
 * later time, and then drops the rows below it. A clone may confirm numbers that are still awaited.
 *
 * Left out: the clone's own messages, the expiry of producer state, and the counting of refused
 * attempts.
 */
#define MESSAGES  3
#define DEADLINES 1
#define LANES     5
#define CONFIRMED_MESSAGES 2 /* The most that are sent where logs drop rows. */

#define only(n) (1 << (n))
#define higher(a, b) (a > b -> a : b)

mtype = { UNSENT, QUEUED, SAVED, NOT_WRITTEN, UNKNOWN };

/* Every append ever sent for one message to one lane. */
typedef Appends { byte sequence; short floors }

typedef Message {
  mtype state = UNSENT;
  bit position, stored;
  bit kept;     /* It failed while in doubt, and is still in its outbox. */
  byte lane, sequence;
  byte excused; /* The messages that had failed before this one was sent. */
  Appends to[LANES]
}

Message message[MESSAGES];
byte sent, failed, deadlines;

/* The producer. A lane's outbox is the queued messages that name it. */
byte map[2];
byte sequences;
byte nextSequence[LANES];

/* The lanes. */
byte seals;
byte epoch[LANES] = { 0, 1, 1, 2, 3 };
byte row[LANES]; /* The next number; 0 if there is no row. */
byte confirmed[2];
bit confirms, cloned, stopped;
#define logOf(l) (l == 2 || l == 4)
#ifdef BROKEN_ROW_GOES_WITHOUT_A_FLOOR
#define next(l) row[l]
#else
#define next(l) (row[l] -> row[l] : confirmed[logOf(l)])
#endif
#ifdef BROKEN_SEAL_IGNORES_THE_FLOOR
#define nextAtSeal(l) row[l]
#else
#define nextAtSeal(l) next(l)
#endif
#define isOpen(l)   (epoch[l] == seals)
#define owner(p, e) (e == 1 -> 1 + p : e + 1)

hidden byte i, j, from, lowest;

#define queued(m, l) (message[m].state == QUEUED && message[m].lane == l)
#define isEmpty(l)   (!queued(0, l) && !queued(1, l) && !queued(2, l))
#define ahead(k, m)  (queued(k, message[m].lane) && message[k].sequence < message[m].sequence)
#define isFirst(m)   (message[m].state == QUEUED && !ahead(0, m) && !ahead(1, m) && !ahead(2, m))

inline enqueue(m) {
  j = map[message[m].position];
  if
#ifdef BROKEN_OUTBOX_FORGETS_SEQUENCE
  :: isEmpty(j) -> nextSequence[j] = 0
#else
  :: isEmpty(j) -> nextSequence[j] = sequences
#endif
  :: else
  fi;
  message[m].state = QUEUED; message[m].lane = j; message[m].sequence = nextSequence[j];
  message[m].to[j].floors = 0;
  printf("message %d is number %d for lane %d\n", m, nextSequence[j], j);
  nextSequence[j]++; sequences++
}

inline send(p) {
  d_step { sent < (confirms -> CONFIRMED_MESSAGES : MESSAGES) && !stopped ->
    message[sent].position = p; message[sent].excused = failed; enqueue(sent); sent++ }
}

inline saveBelow(inLane, limit) {
  for (i : 0 .. MESSAGES - 1) {
    if
    :: queued(i, inLane) && message[i].sequence < limit ->
         printf("message %d is reported saved\n", i);
         assert(message[i].stored);
         message[i].state = SAVED; message[i].kept = 0
    :: else
    fi
  }
}

/* Every copy that leaves from now on is of a message in an outbox, or has a higher number. */
#ifdef BROKEN_CONFIRMS_WHAT_IS_KEPT
#define awaits(m, n) (message[m].state == QUEUED && !message[m].kept && message[m].sequence <= n)
#else
#define awaits(m, n) (message[m].state == QUEUED && message[m].sequence <= n)
#endif
#define mayConfirm(n) (n < sequences && !awaits(0, n) && !awaits(1, n) && !awaits(2, n))

inline dropRows(log) {
  printf("log %d drops the rows up to %d\n", log, confirmed[log]);
  for (i : 0 .. LANES - 1) {
    if
    :: logOf(i) == log && row[i] <= confirmed[log] -> row[i] = 0
    :: else
    fi
  }
  skip
}

inline confirm(log) {
  d_step { confirms && !stopped && mayConfirm(confirmed[log]) -> confirmed[log]++; dropRows(log) }
}

/* A clone has had an answer under this message's number. */
inline confirmAsClone(m) {
  d_step { confirms && !cloned && message[m].state == QUEUED ->
    cloned = 1; j = logOf(message[m].lane);
    confirmed[j] = message[m].sequence + 1; dropRows(j) }
}

/* An answer that comes from no row has no digest of the producer's. */
#ifdef BROKEN_FLOOR_PASSES_FOR_A_ROW
#define isForeign(l, limit) false
#else
#define isForeign(l, limit) (!row[l] && limit > me.sequence)
#endif

inline stop() {
  printf("the producer stops\n");
  assert(cloned);
  stopped = 1;
  for (i : 0 .. MESSAGES - 1) {
    if
    :: message[i].state == QUEUED -> message[i].state = UNKNOWN; message[i].kept = 0
    :: else
    fi
  }
  skip
}

/* The refusal may skip generations, as far as its sender knows them, for each position apart. */
inline redirect(p, e) {
  if
#ifdef BROKEN_MAP_TAKES_WHOLE_SUCCESSOR
  :: map[p] == from || epoch[map[p]] < e && e == 2 && epoch[from] == 1 -> map[p] = owner(p, e)
#else
  :: map[p] == from -> map[p] = owner(p, e)
#endif
  :: else
  fi
}

#define me message[_pid]
#define follows(e) (e > epoch[me.lane] && e <= seals)

inline onSealed(epoch0, epoch1) {
  d_step { isFirst(_pid) && me.to[me.lane].floors && follows(epoch0) && follows(epoch1) &&
           !isForeign(me.lane, nextAtSeal(me.lane)) ->
    from = me.lane;
    printf("lane %d says: sealed, next %d\n", from, nextAtSeal(from));
#ifndef BROKEN_RESENDS_WITHOUT_SETTLING
    j = nextAtSeal(from);
    saveBelow(from, j);
#endif
    redirect(0, epoch0); redirect(1, epoch1);
    for (lowest : 0 .. MESSAGES * LANES) {
      for (i : 0 .. MESSAGES - 1) {
        if
        :: queued(i, from) && message[i].sequence == lowest ->
             if
             :: message[i].kept ->
                  assert(!message[i].stored); message[i].kept = 0; message[i].state = NOT_WRITTEN
             :: else -> enqueue(i)
             fi
        :: else
        fi
      }
    }
    for (i : 0 .. MESSAGES - 1) { /* What was sent to a sealed lane no longer matters. */
      message[i].to[from].sequence = 0; message[i].to[from].floors = 0
    }
    skip /* A d_step may not end in a loop. */ }
}

inline transmit(m) {
  d_step { isFirst(_pid) && queued(m, me.lane) &&
           (message[m].to[me.lane].floors & only(me.sequence)) == 0 ->
    message[m].to[me.lane].sequence = message[m].sequence;
    message[m].to[me.lane].floors = message[m].to[me.lane].floors | only(me.sequence) }
}

/* Accepted if its sequence is max(next, floor), for the floor of any copy that was sent.
 * One that is above its floor must also extend the digest of a row. */
#if defined(BROKEN_ACCEPTS_ANY_HIGHER_SEQUENCE)
#define fits(a, l) (a.floors && a.sequence >= next(l))
#elif defined(BROKEN_FLOOR_IGNORED)
#define fits(a, l) (a.floors && a.sequence == next(l))
#elif defined(BROKEN_CONTINUES_FROM_NO_ROW)
#define fits(a, l) (a.floors && (a.sequence == next(l) || \
                                 a.sequence > next(l) && a.floors & only(a.sequence)))
#else
#define fits(a, l) (a.floors && (a.sequence == next(l) && row[l] || \
                                 a.sequence >= next(l) && a.floors & only(a.sequence)))
#endif

inline store(l) {
  d_step { isOpen(l) && fits(me.to[l], l) ->
    printf("lane %d stores message %d\n", l, _pid);
    assert(!me.stored && me.state != NOT_WRITTEN);
    for (i : 0 .. MESSAGES - 1) {
      if
      :: i < _pid && message[i].position == me.position ->
           assert(message[i].stored || me.excused & only(i))
      :: i > _pid && message[i].position == me.position -> assert(!message[i].stored)
      :: else
      fi
    }
    me.stored = 1; row[l] = me.to[l].sequence + 1 }
}

#ifdef BROKEN_DEADLINE_FAILS_ONLY_ONE
#define failsToo(m) (m == _pid)
#else
#define failsToo(m) queued(m, me.lane)
#endif

#define tried(m)       (message[m].to[me.lane].floors != 0)
#define triedAfter(k, m) (queued(m, me.lane) && tried(m) && ahead(k, m) && !tried(k))
#define triedInOrder   (!triedAfter(0, 1) && !triedAfter(0, 2) && !triedAfter(1, 2))

inline expire(keeps) {
  d_step { isFirst(_pid) && deadlines < DEADLINES && (!keeps || triedInOrder) ->
    printf("the deadline of message %d passes\n", _pid);
    for (i : 0 .. MESSAGES - 1) {
      if
      :: failsToo(i) ->
           if
           :: keeps && tried(i) -> message[i].kept = 1
           :: else -> message[i].state = (tried(i) -> UNKNOWN : NOT_WRITTEN); message[i].kept = 0
           fi;
           failed = failed | only(i)
      :: else
      fi
    }
    deadlines++ }
}

/* A paused position takes its failed messages in order. A new message means that it was resumed. */
#define sharesPosition(k) (k < sent && message[k].position == me.position)
#define precedes(k)  (k < _pid && sharesPosition(k) && (failed & ~me.excused & only(k)))
#define gaveMeUp(k)  (sharesPosition(k) && (message[k].excused & only(_pid)))
#define isNext ((failed & only(_pid)) && !precedes(0) && !precedes(1) && !gaveMeUp(1) && !gaveMeUp(2))

#ifdef BROKEN_RESENDS_WHAT_WAS_NOT_KEPT
#define isRetriable true
#else
#define isRetriable (me.state != UNKNOWN)
#endif

inline resend() {
  d_step { isNext && isRetriable && !stopped ->
    printf("message %d is resent\n", _pid);
    failed = failed & ~only(_pid); me.kept = 0;
    if
    :: me.state == NOT_WRITTEN || me.state == UNKNOWN -> enqueue(_pid)
    :: else
    fi }
}

active [MESSAGES] proctype OfMessage() {
end:
  do
  :: transmit(0) :: transmit(1) :: transmit(2)
  :: store(0) :: store(1) :: store(2) :: store(3) :: store(4)
  :: d_step { isFirst(_pid) && me.sequence < next(me.lane) && !isForeign(me.lane, next(me.lane)) ->
       saveBelow(me.lane, me.sequence + 1); skip }
  :: d_step { isFirst(_pid) && isForeign(me.lane, next(me.lane)) -> stop() }
  :: onSealed(1, 1) :: onSealed(1, 2) :: onSealed(1, 3)
  :: onSealed(2, 1) :: onSealed(2, 2) :: onSealed(2, 3)
  :: onSealed(3, 1) :: onSealed(3, 2) :: onSealed(3, 3)
  :: expire(false) :: expire(true)
  :: resend()
  od
}

active proctype World() {
  do
  :: d_step { sent == 0 && seals == 0 && !confirms -> confirms = 1 }
  :: send(0)
  :: send(1)
  :: confirm(0)
  :: confirm(1)
  :: confirmAsClone(0)
  :: confirmAsClone(1)
  :: d_step { seals < 3 -> seals++; printf("the lanes of epoch %d open\n", seals) }
  :: timeout -> break
  od;
  assert(message[0].state != QUEUED && message[1].state != QUEUED && message[2].state != QUEUED)
}
