/*
 * An offset that is held outside its log names its history. See journal/history-stamps.md.
 *
 * One lane's committed state, through failovers, rollbacks to a copy of the disks, and trimming.
 * A holder (a worker, a copier or a bookmark) keeps the next offset, and the stamp of the message before it.
 * It is believed only if it has read this history, and is never told that a history which it has read is another.
 */
#define LENGTH 3
#define FAULTS 3

typedef Lane {
  byte first, end, term;
  byte message[LENGTH]; /* For the assertions only, so it outlasts trimming. */
  byte row[LENGTH]      /* The stamp of the row that begins at this offset, or 0. */
}
Lane lane, old;
byte stamp, leaders, sent, faults;
byte next, held, seen[LENGTH];
byte i, found;
bool same;

inline copy(from, to) {
  to.first = from.first; to.end = from.end; to.term = from.term;
  for (i : 0 .. LENGTH - 1) { to.message[i] = from.message[i]; to.row[i] = from.row[i] }
}

inline elect() {
  lane.term++; leaders++;
#if defined(BROKEN_NO_STAMPS)
  stamp = 1
#elif defined(BROKEN_TERMS_AS_STAMPS)
  stamp = lane.term
#else
  stamp = leaders /* Random stamps are taken never to collide. */
#endif
}

/* Finds the stamp of the message before an offset, or 0 if its row is gone. */
inline stamp_before(offset) {
  found = 0;
  for (i : 0 .. LENGTH - 1) { found = (i < offset && lane.row[i] -> lane.row[i] : found) }
}

inline append() {
  stamp_before(lane.end);
  lane.row[lane.end] = (found == stamp -> 0 : stamp);
  sent++; lane.message[lane.end] = sent; lane.end++
}

/* Keeps the row of the last message that was trimmed. */
inline trim() {
  lane.first++;
#ifdef BROKEN_ROWS_GO_WITH_THEIR_MESSAGES
  stamp_before(lane.first + 1);
#else
  stamp_before(lane.first);
#endif
  for (i : 0 .. lane.first - 1) { lane.row[i] = (lane.row[i] == found -> found : 0) }
}

inline come_back() {
  same = true;
  for (i : 0 .. LENGTH - 1) { same = same && (i >= next || seen[i] == lane.message[i]) }
#ifdef BROKEN_COMPARES_THE_NEWEST_STAMP
  stamp_before(lane.end);
#else
  stamp_before(next);
#endif
#ifdef BROKEN_TRIMMED_ROW_IS_BELIEVED
  found = (found -> found : held);
#endif
  if
  :: next == 0 || next <= lane.end && found == held ->
    assert(same); /* Or it skips a message that it has not seen. */
    if
    :: lane.first <= next && next < lane.end ->
      seen[next] = lane.message[next]; next++;
      stamp_before(next); held = found
    :: else
    fi
  :: else -> assert(!same || next < lane.first) /* Only a rollback or an unread message's expiry refuses it. */
  fi
}

#define FORGET i = 0; found = 0; same = false

active proctype world() {
  atomic { elect() }
  do
  :: atomic { lane.end < LENGTH -> append(); FORGET }
  :: atomic { lane.first < lane.end -> trim(); FORGET }
  :: atomic { true -> copy(lane, old); FORGET }
  :: atomic { faults < FAULTS -> faults++; elect() }
  :: atomic { faults < FAULTS && old.term -> faults++; copy(old, lane); elect(); FORGET }
  :: atomic { true -> come_back(); FORGET }
  od
}
