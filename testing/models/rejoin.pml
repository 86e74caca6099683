/*
 * Epochs, when replicas have had two disks: promise 1. restart.pml checks the inquiry itself, with a
 * finer model of messages and fsyncs.
 *
 * A, B and C vote, and B leads. Replica A has a second machine, TWIN, which may start at any time on
 * an empty disk or on a copy of A's, while A runs on. Either may be heard as A by anyone, at any
 * step. A and TWIN may restart. B may be wiped, though not beside a copy that has yet to catch up,
 * which is a rolled-back disk. The log may stop, but must not go on without a committed entry.
 *
 * A log is a set of entries, one bit for each term, so comparing two logs as numbers is Raft's own
 * comparison. An epoch is twice its count, and one more on TWIN: those are its random bits.
 * Candidates keep votes, and leaders keep acknowledgements, that their senders have since forgotten.
 *
 * Always: a term has one leader, whose log holds all that was committed in earlier terms.
 */
#define MOST_FAULTS 2 /* Besides the start of TWIN. */
#define MOST_CANDIDACIES 1

#define A 0
#define B 1
#define C 2
#define TWIN 3
#define id(n)        ((n) % 3)
#define third(n, m)  (3 - id(n) - id(m))
#define has(set, n)  (((set) >> (n)) & 1)
#define higher(a, b) (a > b -> a : b)
#define entry(t)     (1 << (t))

#ifdef BROKEN_ONE_COUNT_PASSES_FOR_ONE_EPOCH
#define supersedes(recorded, epoch) ((recorded) / 2 > (epoch) / 2)
#else
#define supersedes(recorded, epoch) ((recorded) != (epoch) && (recorded) / 2 >= (epoch) / 2)
#endif

mtype = { OFF, FIRST_ROUND, SECOND_ROUND, FOLLOWER, CANDIDATE, LEADER };

typedef Replica {
  /* On its disk. */
  byte log, term;
  bit lost;
  byte epoch[3];
  /* In its memory. */
  mtype role = FOLLOWER;
  byte support;   /* A candidate's votes, or the copies of a leader's last entry. */
  byte floor, heardTerm, heardMine;
  byte heard, heardLost, heardEpoch[3]
}

Replica replica[4];
byte committed, led = entry(1), faults, candidacies;

#define me      replica[n]
#define own(n)  replica[n].epoch[id(n)]
#define isIn(n) (replica[n].role == FOLLOWER || replica[n].role == CANDIDATE || replica[n].role == LEADER)
#define isAsking(n) (replica[n].role == FIRST_ROUND || replica[n].role == SECOND_ROUND)
#define lacksACommit(n) \
  (replica[n].role == LEADER && (committed & (entry(replica[n].term) - 1) & ~replica[n].log) != 0)
#define nothingIsLost (!lacksACommit(A) && !lacksACommit(B) && !lacksACommit(C) && !lacksACommit(TWIN))

#define note(n, of, e) replica[n].epoch[of] = ((e) / 2 > replica[n].epoch[of] / 2 -> (e) : replica[n].epoch[of])

#ifdef BROKEN_SUPERSEDED_PROCESS_IS_HEARD
#define admits(n, from) true
#else
#define admits(n, from) (!supersedes(replica[n].epoch[id(from)], own(from)))
#endif
#define talk(n, m) (id(n) != id(m) && isIn(m) && admits(n, m) && admits(m, n))

#define follow(f, t) replica[f].term = t; replica[f].role = FOLLOWER; replica[f].support = 0
#define checkCaughtUp(f) \
  if :: replica[f].log >= replica[f].floor -> replica[f].floor = 0; replica[f].lost = 0 :: else fi

/* Raft. */

inline reach(n, m) {
  if
  :: d_step { me.role == CANDIDATE && talk(n, m) && replica[m].term < me.term &&
              me.log >= replica[m].log && me.log >= replica[m].floor ->
       follow(m, me.term); printf("%d votes for %d, which leads term %d\n", m, n, me.term);
       assert(!has(led, me.term)); led = led | entry(me.term);
       me.role = LEADER; me.log = me.log | entry(me.term); assert(nothingIsLost) }
  :: d_step { me.role == LEADER && talk(n, m) && !has(me.support, id(m)) && replica[m].term <= me.term ->
       follow(m, me.term); replica[m].log = me.log; checkCaughtUp(m);
       me.support = me.support | 1 << id(m); committed = committed | entry(me.term);
       printf("%d acknowledges the log of %d, which commits\n", m, n); assert(nothingIsLost) }
  fi
}

inline stand(n) {
  d_step { isIn(n) && me.log >= me.floor && candidacies < MOST_CANDIDACIES ->
    candidacies++; me.term++; me.role = CANDIDATE; me.support = 0;
    printf("%d stands in term %d\n", n, me.term) }
}

/* The inquiry. */

inline beginRound(n, round) {
  me.role = round; me.support = 0; me.floor = 0; me.heardTerm = 0; me.heardMine = 0;
  me.heard = 0; me.heardLost = 0; me.heardEpoch[A] = 0; me.heardEpoch[B] = 0; me.heardEpoch[C] = 0
}

#ifdef BROKEN_SUPERSEDED_DISK_PASSES_FOR_INTACT
#define isStale(n, w) false
#else
#define isStale(n, w) supersedes(me.epoch[w], me.heardEpoch[w])
#endif
#define counts(n, w) (has(me.heard, w) && (has(me.heardLost, w) -> !me.lost : !isStale(n, w)))
#define heardBoth(n) (counts(n, id(n + 1)) && counts(n, id(n + 2)))

inline hear(n, w) {
  d_step { isAsking(n) && id(w) != id(n) && replica[w].role != OFF && !counts(n, id(w)) ->
    note(w, id(n), own(n));
    note(n, id(w), own(w)); note(n, third(n, w), replica[w].epoch[third(n, w)]);
#ifndef BROKEN_FIRST_EPOCH_OF_A_COUNT_IS_KEPT
    if
    :: !replica[w].lost && supersedes(replica[w].epoch[third(n, w)], me.epoch[third(n, w)]) ->
       me.epoch[third(n, w)] = replica[w].epoch[third(n, w)]
    :: else
    fi;
#endif
    me.heard = me.heard | 1 << id(w);
    me.heardLost = me.heardLost & ~(1 << id(w)) | replica[w].lost << id(w);
    me.heardEpoch[id(w)] = own(w);
    me.heardMine = higher(me.heardMine, replica[w].epoch[id(n)]);
    me.heardTerm = higher(me.heardTerm, replica[w].term);
    me.floor = higher(me.floor, replica[w].log);
    if :: supersedes(replica[w].epoch[id(n)], own(n)) -> me.lost = 1; me.role = FIRST_ROUND :: else fi;
    printf("%d hears from %d\n", n, w) }
}

#ifdef BROKEN_ONE_WITNESS_RECORDS_THE_EPOCH
#define isRecorded(n) (counts(n, id(n + 1)) || counts(n, id(n + 2)))
#else
#define isRecorded(n) heardBoth(n)
#endif

inline inquire(n) {
  if
  :: hear(n, A) :: hear(n, B) :: hear(n, C) :: hear(n, TWIN)
  :: d_step { me.role == FIRST_ROUND && heardBoth(n) && own(n) < 6 && me.heardMine < 6 ->
       own(n) = (higher(own(n), me.heardMine) / 2 + 1) * 2 + (n == TWIN);
       beginRound(n, SECOND_ROUND); printf("%d takes epoch %d\n", n, own(n)) }
  :: d_step { me.role == SECOND_ROUND && isRecorded(n) ->
       me.term = higher(me.term, me.heardTerm); kept = me.floor;
       beginRound(n, FOLLOWER); me.floor = kept; kept = 0; checkCaughtUp(n); printf("%d joins\n", n) }
  fi
}

inline act(n) {
  if :: stand(n) :: reach(n, A) :: reach(n, B) :: reach(n, C) :: reach(n, TWIN) :: inquire(n) fi
}

/* Faults. */

inline restart(n) {
  d_step { faults < MOST_FAULTS && me.role != OFF ->
    faults++; beginRound(n, FIRST_ROUND); printf("%d restarts\n", n) }
}

active proctype Run() {
  byte kept;
  bit wiped, isOldCopy;
  d_step {
    replica[A].term = 1; replica[B].term = 1; replica[C].term = 1;
    replica[B].role = LEADER; replica[B].log = entry(1); replica[TWIN].role = OFF
  }
end:
  do
  :: act(A) :: act(B) :: act(C) :: act(TWIN)
  :: restart(A) :: restart(TWIN)
  :: d_step { replica[TWIN].role == OFF ->
       replica[TWIN].lost = 1; beginRound(TWIN, FIRST_ROUND); printf("3 starts, empty\n") }
  :: d_step { replica[TWIN].role == OFF && !replica[B].lost ->
       isOldCopy = 1; replica[TWIN].log = replica[A].log; replica[TWIN].term = replica[A].term;
       replica[TWIN].epoch[B] = replica[A].epoch[B]; own(TWIN) = own(A);
       beginRound(TWIN, FIRST_ROUND); printf("3 starts on a copy\n") }
  :: d_step { isOldCopy && isIn(TWIN) && replica[TWIN].floor == 0 -> isOldCopy = 0 }
  :: d_step { faults < MOST_FAULTS && !wiped && !isOldCopy ->
       faults++; wiped = 1; replica[B].log = 0; replica[B].term = 0; replica[B].lost = 1;
       replica[B].epoch[A] = 0; own(B) = 0; beginRound(B, FIRST_ROUND); printf("1 is wiped\n") }
  od
}
