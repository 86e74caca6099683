/*
 * The restart check when membership changes, and when a replica has had two disks: promise 1.
 * restart.pml checks the same rule for three fixed voters, with a finer model of messages and fsyncs.
 *
 * B leads A, B and C, and D is a learner. Each run takes one of two kinds of fault.
 *   ROLLBACK  D replaces C, which is then deleted. Any one replica is restored from a backup.
 *   SWAPS     Nobody is replaced. A and B may each start on an empty disk, and later on the other
 *             disk again. The log may stop, but must not reopen without a committed entry.
 *
 * A log is a set of entries, one bit each, so comparing two logs as numbers is Raft's own comparison.
 * Candidates keep votes, and leaders keep acknowledgements, that their senders have since forgotten.
 *
 * Always: a term has one leader, whose log holds all that was committed in earlier terms.
 */
#define MOST_SWAPS 4

#define A 0
#define B 1
#define C 2
#define D 3
#define node(n)     (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define size(set)   (has(set, A) + has(set, B) + has(set, C) + has(set, D))
#define higher(a, b) (a > b -> a : b)

#define DATA    1
#define PROMOTE 2
#define REMOVE  4
#define entry(kind, t) ((kind) << (3 * ((t) - 1)))
#define holds(l, kind) (((l) & ((kind) * 73)) != 0) /* Octal 111: in any term. */
#define voters(l) (3 | (holds(l, REMOVE) -> 0 : node(C)) | (holds(l, PROMOTE) -> node(D) : 0))
#define isMajority(set, l) (2 * size((set) & voters(l)) > size(voters(l)))

mtype = { ROLLBACK, SWAPS, WAITING, FOLLOWER, CANDIDATE, LEADER, DELETED };

typedef Disk {
  short log;
  byte term;
  bit lost;       /* It was found empty or superseded, and has not caught up. */
  byte epoch[2]   /* The highest disk epochs of A and B that it knows of. */
}

typedef Replica {
  mtype role = FOLLOWER;
  byte support;   /* A candidate's votes, or the copies of a leader's last entry. */
  short floor;
  /* What the restart check has heard. */
  byte heard, heardTerm, heardLost, heardOwn[2], heardEpoch[2];
  bit heardPromoted;
  byte claim, recorded /* The epoch that it has claimed, and who has recorded that. */
}

Disk disk[4], spare[2];
Replica replica[4];
mtype faults;
short committed;
byte led = 1 << 1, swaps, candidacies;
bit rolledBack;

#define copy(to, from) to.log = from.log; to.term = from.term; to.lost = from.lost; \
  to.epoch[A] = from.epoch[A]; to.epoch[B] = from.epoch[B]

#define me     replica[n]
#define myDisk disk[n]
#define isIn(n) (replica[n].role != WAITING && replica[n].role != DELETED)
#define lacksACommit(n) \
  (replica[n].role == LEADER && (committed & (entry(DATA, disk[n].term) - 1) & ~disk[n].log) != 0)
#define nothingIsLost (!lacksACommit(A) && !lacksACommit(B) && !lacksACommit(C) && !lacksACommit(D))

#define follow(f, t) disk[f].term = t; replica[f].role = FOLLOWER; replica[f].support = 0

inline checkCaughtUp(f) {
  if :: disk[f].log >= replica[f].floor -> replica[f].floor = 0; disk[f].lost = 0 :: else fi
}

inline write(n, kind) { myDisk.log = myDisk.log | entry(kind, myDisk.term); me.support = node(n) }

/* Raft. */

#define isAtRest(n) (me.role == LEADER && (myDisk.log & ~committed) < entry(DATA, myDisk.term))

inline askForVote(n, v) {
  d_step { me.role == CANDIDATE && isIn(v) && has(voters(myDisk.log), v) &&
           disk[v].term < myDisk.term &&
           myDisk.log >= disk[v].log && myDisk.log >= replica[v].floor ->
    follow(v, myDisk.term); me.support = me.support | node(v);
    printf("%d votes for %d\n", v, n) }
}

inline append(n, f) {
  d_step { me.role == LEADER && isIn(f) && !has(me.support, f) && disk[f].term <= myDisk.term &&
           (f != D || faults == ROLLBACK) ->
    follow(f, myDisk.term); disk[f].log = myDisk.log; checkCaughtUp(f);
    me.support = me.support | node(f);
    printf("%d acknowledges the log of %d\n", f, n) }
}

inline raft(n) {
  if
  :: d_step { isIn(n) && has(voters(myDisk.log), n) && myDisk.log >= me.floor &&
              candidacies < (faults == SWAPS -> 1 : 2) ->
       candidacies++; myDisk.term++; me.role = CANDIDATE; me.support = node(n);
       printf("%d stands in term %d\n", n, myDisk.term) }
  :: askForVote(n, A) :: askForVote(n, B) :: askForVote(n, C) :: askForVote(n, D)
  :: d_step { me.role == CANDIDATE && isMajority(me.support, myDisk.log) ->
       printf("%d leads term %d\n", n, myDisk.term);
       assert(!has(led, myDisk.term)); led = led | 1 << myDisk.term;
       me.role = LEADER; write(n, DATA); assert(nothingIsLost) }
  :: append(n, A) :: append(n, B) :: append(n, C) :: append(n, D)
  :: d_step { me.role == LEADER && !isAtRest(n) && isMajority(me.support, myDisk.log) ->
       committed = committed | (myDisk.log & entry(7, myDisk.term));
       printf("%d commits\n", n); assert(nothingIsLost) }
  :: d_step { faults == ROLLBACK && isAtRest(n) && n != C && !holds(myDisk.log, PROMOTE) ->
       write(n, PROMOTE); printf("%d promotes 3\n", n) }
  :: d_step { isAtRest(n) && n != C && voters(myDisk.log) == 15 ->
       write(n, REMOVE); printf("%d removes 2\n", n) }
  fi
}

/* The restart check. */

inline forgetCheck(n) {
  me.heard = 0; me.heardTerm = 0; me.heardLost = 0; me.heardPromoted = 0; me.claim = 0; me.recorded = 0;
  me.heardOwn[A] = 0; me.heardOwn[B] = 0; me.heardEpoch[A] = 0; me.heardEpoch[B] = 0
}

inline restart(n) { forgetCheck(n); me.role = WAITING; me.support = 0; me.floor = 0 }

#ifdef BROKEN_SUPERSEDED_DISK_PASSES_FOR_INTACT
#define isSuperseded(own, w) false
#else
#define isSuperseded(own, w) (own < me.heardEpoch[w])
#endif

#define hasLost(w) (has(me.heardLost, w) || isSuperseded(me.heardOwn[w], w))
#define counts(w)  (has(me.heard, w) && !(myDisk.lost && hasLost(w)))

/* A deleted replica answers as an empty one. A learner's log does not raise the floor. */
inline hear(n, w) {
  d_step { me.role == WAITING && w != n && (w != D || faults == ROLLBACK) && !me.claim &&
           (!has(me.heard, w) || w <= B && !counts(w % 2)) ->
    me.heard = me.heard | node(w);
    me.heardTerm = higher(me.heardTerm, disk[w].term);
    me.heardLost = me.heardLost & ~node(w) | disk[w].lost << w;
    me.heardPromoted = me.heardPromoted || holds(disk[w].log, PROMOTE);
    me.heardEpoch[A] = higher(me.heardEpoch[A], disk[w].epoch[A]);
    me.heardEpoch[B] = higher(me.heardEpoch[B], disk[w].epoch[B]);
    if :: w <= B -> me.heardOwn[w % 2] = disk[w].epoch[w % 2] :: else fi;
    if :: has(voters(disk[w].log), w) -> me.floor = higher(me.floor, disk[w].log) :: else fi;
    if :: n <= B && isSuperseded(myDisk.epoch[n % 2], n % 2) -> myDisk.lost = 1 :: else fi;
    printf("%d hears from %d\n", n, w) }
}

#ifdef BROKEN_LEARNER_IS_NO_WITNESS
#define witnesses(n) (7 & ~node(n))
#else
#define witnesses(n) ((faults == ROLLBACK -> 15 : 7) & ~node(n))
#endif

/* A majority that still has D as a learner spares it the wait for the third voter. */
#define isSurelyALearner(n) \
  (n == D && !holds(myDisk.log, PROMOTE) && !me.heardPromoted && size(me.heard) >= 2)
#define heardEnough(n) (me.role == WAITING && (isSurelyALearner(n) || \
  (witnesses(n) & ~me.heard) == 0 && (n > B || counts(1 - n % 2))))

#ifdef BROKEN_ONE_WITNESS_RECORDS_THE_EPOCH
#define isRecorded(n) (me.recorded != 0)
#else
#define isRecorded(n) (me.recorded == witnesses(n))
#endif

inline record(n, w) {
  d_step { me.claim && w != n && !has(me.recorded, w) ->
    disk[w].epoch[n % 2] = higher(disk[w].epoch[n % 2], me.claim);
    me.recorded = me.recorded | node(w); printf("%d records the epoch of %d\n", w, n) }
}

inline check(n) {
  if
  :: hear(n, A) :: hear(n, B) :: hear(n, C) :: hear(n, D)
  :: d_step { heardEnough(n) && myDisk.lost && !me.claim -> me.claim = me.heardEpoch[n % 2] + 1 }
  :: record(n, A) :: record(n, B) :: record(n, C)
  :: d_step { heardEnough(n) && (!myDisk.lost || isRecorded(n)) ->
       myDisk.epoch[A] = higher(myDisk.epoch[A], me.heardEpoch[A]);
       myDisk.epoch[B] = higher(myDisk.epoch[B], me.heardEpoch[B]);
       if :: me.claim -> myDisk.epoch[n % 2] = me.claim :: else fi;
       myDisk.term = higher(myDisk.term, me.heardTerm);
       me.role = FOLLOWER; forgetCheck(n); checkCaughtUp(n); printf("%d rejoins\n", n) }
  fi
}

/* Faults. */

hidden Disk held;

inline rollBack(n, kept) {
  d_step { faults == ROLLBACK && !rolledBack && isIn(n) ->
    rolledBack = 1; restart(n); myDisk.term = 1; myDisk.log = myDisk.log & (kept);
    printf("%d is rolled back\n", n) }
}

inline fault(n) {
  if
  :: rollBack(n, 0) :: rollBack(n, DATA) :: rollBack(n, DATA | PROMOTE)
  :: d_step { faults == SWAPS && n <= B && swaps < MOST_SWAPS ->
       swaps++; restart(n); copy(held, myDisk); copy(myDisk, spare[n % 2]); copy(spare[n % 2], held);
       printf("%d starts on its other disk\n", n) }
  fi
}

inline act(n) { if :: raft(n) :: check(n) :: fault(n) fi }

active proctype Run() {
  if :: faults = ROLLBACK :: faults = SWAPS fi;
  d_step {
    disk[A].term = 1; disk[B].term = 1; disk[C].term = 1; disk[D].term = 1;
    spare[A].lost = faults == SWAPS; spare[B].lost = faults == SWAPS;
    replica[B].role = LEADER; disk[B].log = DATA; replica[B].support = node(B)
  }
end:
  do
  :: act(A) :: act(B) :: act(C) :: act(D)
  :: d_step { holds(committed, REMOVE) && replica[C].role != DELETED ->
       restart(C); replica[C].role = DELETED; disk[C].log = 0; disk[C].term = 0;
       printf("2 is deleted\n") }
  od
}
