/*
 * Pledges and epochs: promise 1, when a disk that a pledge clears has a twin. Only the holder then
 * records its epoch, and the controller, if the log is not its own. This is rejoin.pml, with a
 * pledge that is made in one step.
 *
 * A, B and C vote, and B leads. A or C pledges to B, or C to A. It may be released, and the pledge
 * may lapse or be annulled. After the pledge, TWIN may start on a copy of A's disk, while A runs on.
 * Then one replica may restart, or B or C may be wiped or rolled back.
 *
 * Once a pledge has cleared A or TWIN, no disk is rolled back, nor wiped in the controller's own log
 * (BROKEN_ONE_RECORD_OUTLASTS_A_WIPE). That is why the code clears nobody at another address.
 *
 * A log is a set of entries, one bit for each term. An epoch is twice its count, and one more on
 * TWIN: those are its random bits.
 *
 * It also holds for any pledge, which is too slow for CI.
 *
 * Always: a term has one leader, whose log holds all that was committed in earlier terms.
 */
#define MOST_CANDIDACIES 1

/* Some broken variants search less, to find their harm sooner. */
#if defined(BROKEN_RELEASE_OMITS_EPOCHS)
#define isSearched(n, h) (n == C && h == B && !arbitrates)
#elif defined(BROKEN_ANY_PROCESS_RELEASES) || defined(BROKEN_HOLDERS_TWIN_JOINS_AT_ONCE)
#define isSearched(n, h) (n == C && h == A && !arbitrates)
#elif defined(BROKEN_ONE_RECORD_OUTLASTS_A_WIPE)
#define isSearched(n, h) (n == A && h == B && !arbitrates)
#else
#define isSearched(n, h) (h == B || n == C && h == A)
#endif


#define A 0
#define B 1
#define C 2
#define TWIN 3
#define NOBODY 4
#define id(n)        ((n) % 3)
#define third(n, m)  (3 - id(n) - id(m))
#define has(set, n)  (((set) >> (n)) & 1)
#define higher(a, b) (a > b -> a : b)
#define entry(t)     (1 << (t))
#define supersedes(recorded, epoch) ((recorded) != (epoch) && (recorded) / 2 >= (epoch) / 2)

#define OFF          0
#define FIRST_ROUND  1
#define SECOND_ROUND 2
#define FOLLOWER     3
#define CANDIDATE    4
#define LEADER       5

typedef Replica {
  byte epoch[3];
  unsigned log : 4, term : 2, lost : 1; /* On its disk, as the epochs are. */
  unsigned role : 3, support : 3, bound : 1;
  unsigned floor : 4, heardTerm : 2, heardMine : 3, heard : 3, heardLost : 3, shown : 1;
  byte heardEpoch[3]
}

Replica replica[4];
byte committed, led = entry(1), candidacies;
bit faulted, isOldCopy, copyWasCleared;

/* The one pledge. Its pledger and the one that it is against are replicas, and its holder a machine. */
byte pledger = NOBODY, against, holder = NOBODY, pledgedLog, pledgedTerm;

/* The controller. */
bit arbitrates, annulled;
byte recorded[3];

hidden byte i, kept;

#define me          replica[n]
#define own(n)      replica[n].epoch[id(n)]
#define isIn(n)     (replica[n].role >= FOLLOWER)
#define isAsking(n) (replica[n].role == FIRST_ROUND || replica[n].role == SECOND_ROUND)
#define lacksACommit(n) \
  (replica[n].role == LEADER && (committed & (entry(replica[n].term) - 1) & ~replica[n].log) != 0)
#define nothingIsLost (!lacksACommit(A) && !lacksACommit(B) && !lacksACommit(C) && !lacksACommit(TWIN))

#define note(n, of, e) replica[n].epoch[of] = ((e) / 2 > replica[n].epoch[of] / 2 -> (e) : replica[n].epoch[of])
#define correct(n, of, e) replica[n].epoch[of] = (supersedes(e, replica[n].epoch[of]) -> (e) : replica[n].epoch[of])
#define admits(n, from) (!supersedes(replica[n].epoch[id(from)], own(from)))
#define shuns(n, m) (replica[n].bound && id(m) == against)
#define talk(n, m)  (id(n) != id(m) && isIn(m) && admits(n, m) && admits(m, n) && !shuns(n, m) && !shuns(m, n))

inline meet(n, m) { note(n, id(m), own(m)); note(m, id(n), own(n)) }

inline learn(n, w) {
  if
  :: replica[w].lost -> note(n, third(n, w), replica[w].epoch[third(n, w)])
  :: else -> correct(n, third(n, w), replica[w].epoch[third(n, w)])
  fi
}

inline readDirectory(n) {
  correct(n, id(n + 1), recorded[id(n + 1)]); correct(n, id(n + 2), recorded[id(n + 2)])
}

#define follow(f, t) replica[f].term = t; replica[f].role = FOLLOWER; replica[f].support = 0
#define checkCaughtUp(f) \
  if \
  :: replica[f].log >= replica[f].floor -> \
     replica[f].floor = 0; replica[f].lost = 0; isOldCopy = isOldCopy && f != TWIN \
  :: else \
  fi

/* Raft. */

inline reach(n, m) {
  if
  :: d_step { me.role == CANDIDATE && talk(n, m) && replica[m].term < me.term &&
              me.log >= replica[m].log && me.log >= replica[m].floor ->
       meet(n, m); follow(m, me.term); printf("%d votes for %d, which leads term %d\n", m, n, me.term);
       assert(!has(led, me.term)); led = led | entry(me.term);
       me.role = LEADER; me.log = me.log | entry(me.term); assert(nothingIsLost) }
  :: d_step { me.role == LEADER && talk(n, m) && !has(me.support, id(m)) && replica[m].term <= me.term ->
       meet(n, m); follow(m, me.term); replica[m].log = me.log; checkCaughtUp(m);
       me.support = me.support | 1 << id(m); committed = committed | entry(me.term);
       printf("%d acknowledges the log of %d, which commits\n", m, n); assert(nothingIsLost) }
  fi
}

inline stand(n) {
  d_step { isIn(n) && me.log >= me.floor && candidacies < MOST_CANDIDACIES ->
    candidacies++; me.term++; me.role = CANDIDATE; me.support = 0;
    printf("%d stands in term %d\n", n, me.term) }
}

/* The pledge. */

inline pledgeTo(n, h) {
  d_step { pledger == NOBODY && isSearched(n, h) && isIn(n) && me.floor == 0 && talk(n, h) ->
    meet(n, h); learn(h, n);
    pledger = id(n); holder = h; against = third(n, h); pledgedLog = me.log; pledgedTerm = me.term;
    me.bound = 1; printf("%d pledges to %d\n", n, h) }
}

#ifdef BROKEN_SUPERSEDED_PLEDGER_IS_RELEASED
#define mayRelease(h, n) true
#else
#define mayRelease(h, n) admits(h, n)
#endif

#ifdef BROKEN_ANY_PROCESS_RELEASES
#define leavesNoOrphan(h) true
#else
#define leavesNoOrphan(h) (holder == h || holder == NOBODY)
#endif

/* By any machine that acts as the holder, whether or not it has joined. */
inline release(n, h) {
  d_step { isIn(n) && me.bound && id(h) == third(n, against) && replica[h].role != OFF &&
           mayRelease(h, n) && admits(n, h) && leavesNoOrphan(h) ->
    meet(n, h);
#ifndef BROKEN_RELEASE_OMITS_EPOCHS
    learn(n, h);
#endif
    me.bound = 0; holder = (holder == h -> NOBODY : holder); printf("%d releases %d\n", h, n) }
}

inline annul(n) {
  d_step { isIn(n) && me.bound && arbitrates && !supersedes(recorded[id(n)], own(n)) ->
    readDirectory(n); annulled = 1; me.bound = 0; printf("%d has the pledge annulled\n", n) }
}

/* The inquiry. */

inline beginRound(n, round) {
  me.role = round; me.support = 0; me.floor = 0; me.heardTerm = 0; me.heardMine = 0; me.shown = 0;
  me.heard = 0; me.heardLost = 0; me.heardEpoch[A] = 0; me.heardEpoch[B] = 0; me.heardEpoch[C] = 0
}

#define counts(n, w) \
  (has(me.heard, w) && (has(me.heardLost, w) -> !me.lost : !supersedes(me.epoch[w], me.heardEpoch[w])))
#define heardBoth(n) (counts(n, id(n + 1)) && counts(n, id(n + 2)))
#define hasPledge(n) \
  (me.shown && counts(n, third(pledger, against)) && (!me.lost || id(n) == pledger && own(n) != 0))

/* A pledger does not help its holder's twin to join while the holder may still clear somebody. */
#ifdef BROKEN_HOLDERS_TWIN_JOINS_AT_ONCE
#define withholds(w, n) false
#else
#define withholds(w, n) (replica[w].bound && holder == A && n == TWIN && !annulled)
#endif

inline hear(n, w) {
  d_step { isAsking(n) && !withholds(w, n) && id(w) != id(n) && replica[w].role != OFF && !counts(n, id(w)) ->
    meet(n, w); learn(n, w);
    me.heard = me.heard | 1 << id(w);
    me.heardLost = me.heardLost & ~(1 << id(w)) | replica[w].lost << id(w);
    me.heardEpoch[id(w)] = own(w);
    me.heardMine = higher(me.heardMine, replica[w].epoch[id(n)]);
    me.heardTerm = higher(me.heardTerm, replica[w].term);
    me.floor = higher(me.floor, replica[w].log);
    if
    :: holder == w -> me.shown = 1; me.bound = me.bound || id(n) == pledger
    :: else -> me.shown = me.shown && id(w) != third(pledger, against)
    fi;
    if :: supersedes(replica[w].epoch[id(n)], own(n)) -> me.lost = 1; me.role = FIRST_ROUND :: else fi;
    printf("%d hears from %d\n", n, w) }
}

#ifdef BROKEN_CONTROLLER_RECORDS_NO_EPOCH
#define isRecorded(n) true
#else
#define isRecorded(n) (recorded[id(n)] == own(n))
#endif

#ifdef BROKEN_ANNULLED_PLEDGE_IS_USED
#define stands true
#else
#define stands (!annulled)
#endif

inline join(n) {
  me.term = higher(me.term, me.heardTerm); kept = me.floor;
  beginRound(n, FOLLOWER); me.floor = kept; checkCaughtUp(n); printf("%d joins\n", n)
}

inline inquire(n) {
  if
  :: hear(n, A) :: hear(n, B) :: hear(n, C) :: hear(n, TWIN)
  :: d_step { me.role == FIRST_ROUND && (heardBoth(n) || hasPledge(n)) && own(n) < 4 && me.heardMine < 4 ->
       own(n) = (higher(own(n), me.heardMine) / 2 + 1) * 2 + (n == TWIN);
       beginRound(n, SECOND_ROUND); printf("%d takes epoch %d\n", n, own(n)) }
  :: d_step { me.role == SECOND_ROUND && heardBoth(n) -> join(n) }
  :: d_step { me.role == SECOND_ROUND && hasPledge(n) && arbitrates && !isRecorded(n) &&
              own(n) / 2 > recorded[id(n)] / 2 ->
       recorded[id(n)] = own(n); printf("the controller records the epoch of %d\n", n) }
  /* An annulment that follows the record does no harm, but is not worth the states. */
  :: d_step { me.role == SECOND_ROUND && hasPledge(n) && (!arbitrates || isRecorded(n) && stands) ->
       me.floor = higher(me.floor, pledgedLog); me.heardTerm = higher(me.heardTerm, pledgedTerm);
       copyWasCleared = copyWasCleared || id(n) == A; join(n) }
  fi
}

/* Faults. */

inline restart(n) {
  faulted = 1; me.bound = 0; holder = (holder == n -> NOBODY : holder); beginRound(n, FIRST_ROUND)
}

#define noCopyIsCleared (!copyWasCleared && (pledger != A && against != A || !replica[A].shown && !replica[TWIN].shown))

#ifdef BROKEN_ONE_RECORD_OUTLASTS_A_WIPE
#define mayWipe true
#else
#define mayWipe (arbitrates || noCopyIsCleared)
#endif

/* The new disk is admitted, so it has the directory. Whoever learns of that forgets the old one. */
inline wipe(n) {
  restart(n); me.log = 0; me.term = 0; me.lost = 1; me.epoch[A] = 0; me.epoch[B] = 0; me.epoch[C] = 0;
  readDirectory(n);
  for (i : A .. TWIN) {
    if
    :: arbitrates && replica[i].shown && recorded[id(i)] != own(i) ->
       replica[i].heard = replica[i].heard & ~(1 << n)
    :: else
    fi
  }
  printf("%d is wiped\n", n)
}

inline rollBack(n) {
  restart(n); me.log = (n == B -> entry(1) : 0); me.term = 1;
  me.epoch[A] = 0; me.epoch[B] = 0; me.epoch[C] = 0; printf("%d is rolled back\n", n)
}

#define mayFail (!faulted && pledger != NOBODY && replica[TWIN].role != OFF)

inline act(n) {
  if
  :: stand(n) :: reach(n, A) :: reach(n, B) :: reach(n, C) :: reach(n, TWIN) :: inquire(n)
  :: pledgeTo(n, A) :: pledgeTo(n, B) :: pledgeTo(n, C) :: pledgeTo(n, TWIN)
  :: release(n, A) :: release(n, B) :: release(n, C) :: release(n, TWIN) :: annul(n)
  :: d_step { mayFail -> restart(n); printf("%d restarts\n", n) }
  :: d_step { mayFail && id(n) != A && !isOldCopy && mayWipe -> wipe(n) }
  :: d_step { mayFail && id(n) != A && !isOldCopy && noCopyIsCleared -> rollBack(n) }
  :: d_step { holder == n && !arbitrates -> holder = NOBODY; printf("the pledge lapses\n") }
  fi
}

active proctype Run() {
  if :: arbitrates = 1 :: skip fi;
  d_step {
    replica[A].term = 1; replica[B].term = 1; replica[C].term = 1;
    replica[A].role = FOLLOWER; replica[C].role = FOLLOWER;
    replica[B].role = LEADER; replica[B].log = entry(1)
  }
end:
  do
  :: act(A) :: act(B) :: act(C) :: act(TWIN)
  :: d_step { replica[TWIN].role == OFF && pledger != NOBODY ->
       isOldCopy = 1; replica[TWIN].log = replica[A].log; replica[TWIN].term = replica[A].term;
       beginRound(TWIN, FIRST_ROUND); printf("3 starts on a copy\n") }
  od
}
