/*
 * Pledges, in a log that is not the controller's: promise 1. restart.pml and rejoin.pml check terms
 * and votes; here two replicas that may talk elect the longer log, and commit an entry, in one step.
 *
 * A, B and C vote. A and B may each pledge against C, and the controller may release
 * them at any time. Each process reads the directory when it likes.
 * There is no time, and there are no addresses: any process may be heard as its replica by anyone.
 *
 * A and C may restart, and be vouched for if that is true. Either's disk may be rolled back,
 * to before its bond or its epoch. A and B may each get a second machine, on a copy or an empty disk,
 * while the first runs on. D may take B's place among the voters. No entry is ever on two disks that
 * both lose it unnoticed, and no copy meets another, or a disk that has lost data, in an inquiry. Those
 * are two lost disks, which are beyond noticing, pledge or no pledge.
 *
 * A process that uses its own replica's pledge inherits the bond, and the pledge passes to its epoch.
 * It may do so whatever its disk has lost.
 *
 * One search has one pledge, and another has two, with faults only on A. Longer ones take flags:
 * -DDEEP has two pledges with every fault, and -DONLY_A -DMOST_FAULTS=3 has a third fault.
 *
 * The log may stop, but must not go on without a committed entry.
 *
 * A log is its length. An epoch is eight times its count, plus the number of its claim for the random bits.
 */
#ifndef MOST_FAULTS
#define MOST_FAULTS 2
#endif
#ifndef MOST_CLAIMS
#define MOST_CLAIMS MOST_FAULTS
#endif
#ifdef DEEP
#define MOST_PLEDGES 2
#define deep true
#else
#define MOST_PLEDGES (1 + onlyA)
#define deep onlyA
#endif
#define MOST_ENTRIES (1 + moved)

#define FIRST_EPOCH 8
#define A 0
#define B 1
#define C 2
#define D 3
#define A2 4
#define B2 5
#define id(n)        ((n) % 4)
#define has(set, n)  (((set) >> (n)) & 1)
#define higher(a, b) (a > b -> a : b)
#define supersedes(recorded, epoch) ((recorded) != (epoch) && (recorded) / 8 >= (epoch) / 8)
#define note(record, e) record = ((e) / 8 > record / 8 -> (e) : record)

mtype = { OFF, FIRST_ROUND, SECOND_ROUND, JOINED, NONE, HELD, RELEASED };

typedef Process {
  /* On its disk. */
  byte log, epoch[3];
  bit lost;
  byte bound;  /* The serial of its bond; or 0. */
  byte heirOf; /* The epoch whose pledge it took over with its own epoch; or 0. */
  /* In its memory. */
  mtype role = OFF;
  byte floor, former, heard, heardLost, heardEpoch[3];
  byte witnessed; /* Its replica's epoch, as the third gave it in the first round. */
  byte shownEpoch[2], shownLog[2]; /* The pledges in its copy of the directory, once that has its new epoch. */
  /* Only the model knows: it is on a copy, and has yet to catch up. */
  bit copy
}

typedef Slot { mtype state = NONE; byte serial, log, epoch }

Process process[6];
Slot slot[2];
byte directory[3], committed, faults, claims, pledges;
byte moved; /* The entry with which D took B's place; or 0. */
bit rolledBack, onlyA;

#define me     process[n]
#define own(n) process[n].epoch[id(n) % 3]
#define knowsOfD(length) (moved > 0 && (length) >= moved)
#define isCopied(n) (id(n) != D && (process[id(n)].copy || (id(n) != C && process[id(n) + 4].copy)))
#define anyCopy (isCopied(A) || isCopied(B) || isCopied(C))

/* Raft. D has no faults, and so needs no epoch. */

#if defined(BROKEN_PLEDGER_GOES_ON_TALKING)
#define shuns(n, m) false
#elif defined(BROKEN_HEIR_IS_NOT_BOUND)
#define shuns(n, m) (process[n].bound && !process[n].heirOf && id(m) == C)
#else
#define shuns(n, m) (process[n].bound && id(m) == C)
#endif
#define admits(n, m) (!shuns(n, m) && (m == D || n == D && !supersedes(process[D].epoch[id(m) % 3], own(m)) || \
                      n != D && !supersedes(process[n].epoch[id(m) % 3], own(m))))
#define longer(n, m) higher(process[n].log, process[m].log)
#define votes(n, length) (process[n].role == JOINED && (length) >= process[n].floor && \
                          id(n) != (knowsOfD(length) -> B : D))
#define areAMajority(n, m) (votes(n, longer(n, m)) && votes(m, longer(n, m)) && admits(n, m) && admits(m, n))

inline catchUp(n) {
  me.log = committed; me.floor = 0; me.lost = 0; me.copy = 0; rolledBack = rolledBack && anyCopy
}

inline commit(one, other) {
  d_step { areAMajority(one, other) && !(isCopied(one) && isCopied(other) && longer(one, other) == committed) ->
    printf("%d and %d commit\n", one, other);
    assert(longer(one, other) == committed);
    committed = (committed < MOST_ENTRIES -> committed + 1 : committed);
    catchUp(one); catchUp(other) }
}

/* A promotion commits on three of four, and a learner has heard every voter's epoch. */
inline move(one, other) {
  d_step { moved == 0 && faults < MOST_FAULTS && committed == 0 && !anyCopy && areAMajority(one, other) ->
    faults++; committed++; moved = committed; catchUp(one); catchUp(other); catchUp(D);
    process[D].role = JOINED; printf("%d and %d put D in B's place\n", one, other) }
}

/* The controller. */

inline beginRound(n, round) {
  me.role = round; me.floor = 0; me.heard = 0; me.heardLost = 0; me.witnessed = 0;
  me.shownEpoch[A] = 0; me.shownEpoch[B] = 0; me.shownLog[A] = 0; me.shownLog[B] = 0;
  me.heardEpoch[A] = 0; me.heardEpoch[B] = 0; me.heardEpoch[C] = 0
}

#define mine slot[id(n) % 2]

inline pledge(n) {
  d_step { mine.state != HELD && me.role == JOINED && !me.bound && me.floor == 0 && !me.lost && !me.copy &&
           !knowsOfD(me.log) && pledges < MOST_PLEDGES && (n < A2 || deep) ->
    pledges++; mine.serial++; me.bound = mine.serial; mine.state = HELD; mine.log = me.log; mine.epoch = own(n);
    for (i : A .. C) { note(directory[i], me.epoch[i]) }; i = 0; printf("%d pledges\n", n) }
}

inline release(n) { d_step { mine.state == HELD -> mine.state = RELEASED; printf("%d is released\n", n) } }

inline onRecorded(n, record) {
  if
  :: supersedes(record, own(n)) && me.role == JOINED -> me.lost = 1; beginRound(n, FIRST_ROUND)
  :: supersedes(record, own(n)) && me.role != JOINED -> me.lost = 1; me.role = FIRST_ROUND
  :: else
  fi
}

#define isPledged (slot[A].state == HELD || slot[B].state == HELD)

#ifdef BROKEN_THIRD_FORGETS_WHOM_IT_WITNESSED
#define noteFromDirectory(record, e) record = (supersedes(e, record) -> (e) : record)
#else
#define noteFromDirectory(record, e) note(record, e)
#endif

#define isShown(n, p) (directory[id(n)] == own(n) && slot[p].state == HELD)

inline heartbeat(n) {
  d_step { me.role != OFF ->
    if :: me.bound || isPledged -> for (i : A .. C) { note(directory[i], me.epoch[i]) }; i = 0 :: else fi;
#ifndef BROKEN_RELEASE_TELLS_OF_NO_EPOCH
    for (i : A .. C) { if :: i == id(n) :: else -> noteFromDirectory(me.epoch[i], directory[i]) fi }; i = 0;
    onRecorded(n, directory[id(n)]);
#endif
    if
    :: me.bound != mine.serial || mine.state != HELD -> me.bound = 0; me.heirOf = 0
    :: else -> mine.epoch = (mine.epoch == me.heirOf -> own(n) : mine.epoch)
    fi;
    for (i : A .. B) {
      kept = me.role == SECOND_ROUND && isShown(n, i);
      me.shownEpoch[i] = (kept -> slot[i].epoch : 0); me.shownLog[i] = (kept -> slot[i].log : 0)
    }; i = 0; kept = 0 }
}

/* The inquiry. */

#define counts(n, w) (has(me.heard, w) && \
  (has(me.heardLost, w) -> !me.lost : (w == D || !supersedes(me.epoch[(w) % 3], me.heardEpoch[(w) % 3]))))
#define hasD(n) knowsOfD(higher(me.log, me.floor))
#define isHeard(n, w) (w == id(n) || w == (hasD(n) -> B : D) || counts(n, w))
#define heardAll(n) (isHeard(n, A) && isHeard(n, B) && isHeard(n, C) && isHeard(n, D))

/* A witness that is bound waits until it has read the asker's epoch in the directory. */
#ifdef BROKEN_BOUND_WITNESS_TAKES_ANY_EPOCH
#define withholds(w, n) false
#else
#define withholds(w, n) (process[w].bound && own(n) / 8 > process[w].epoch[id(n)] / 8)
#endif

inline hear(n, w) {
  d_step { id(w) != id(n) && process[w].role != OFF && !counts(n, id(w)) && !withholds(w, n) &&
           !((me.copy || me.lost) && process[w].copy) && !(me.copy && process[w].lost) ->
    note(process[w].epoch[id(n)], own(n));
    for (i : A .. C) {
      if
      :: i == id(n)
      :: i != id(n) && i != id(w) && !process[w].lost && supersedes(process[w].epoch[i], me.epoch[i]) ->
         me.epoch[i] = process[w].epoch[i]
      :: else -> note(me.epoch[i], process[w].epoch[i])
      fi
    }; i = 0;
    me.heard = me.heard | 1 << id(w);
    me.heardLost = me.heardLost & ~(1 << id(w)) | process[w].lost << id(w);
    if :: w != D -> me.heardEpoch[id(w) % 3] = own(w) :: else fi;
    me.floor = higher(me.floor, process[w].log);
    if :: me.role == FIRST_ROUND -> me.former = higher(me.former, process[w].epoch[id(n)]) :: else fi;
    if :: me.role == FIRST_ROUND && id(n) + id(w) == A + B -> me.witnessed = process[w].epoch[id(n)] :: else fi;
    onRecorded(n, process[w].epoch[id(n)]); printf("%d hears from %d\n", n, w) }
}

/* The first round may go by any old directory. */
#ifdef BROKEN_OLD_DIRECTORY_WILL_DO
#define pledgedEpoch(p) slot[p].epoch
#define pledgedLog(p)   slot[p].log
#else
#define pledgedEpoch(p) (me.role == FIRST_ROUND -> slot[p].epoch : me.shownEpoch[p])
#define pledgedLog(p)   me.shownLog[p]
#endif
#define latestKnown(n) higher(higher(own(n), me.former), (me.lost -> directory[id(n)] : 0))
#if defined(BROKEN_PLEDGE_SPEAKS_FOR_A_LATER_PROCESS)
#define isOfTheLatest(n, p) true
#elif defined(BROKEN_SUPERSEDED_DISK_USES_ITS_OLD_PLEDGE)
#define isOfTheLatest(n, p) (pledgedEpoch(p) == me.epoch[p])
#else
#define isOfTheLatest(n, p) (p == id(n) && me.role == FIRST_ROUND -> \
  slot[p].epoch == me.witnessed && slot[p].epoch / 8 == latestKnown(n) / 8 : pledgedEpoch(p) == me.epoch[p])
#endif
#ifdef BROKEN_PLEDGE_OUTLASTS_THE_VOTERS
#define hasSameVoters(n) true
#else
#define hasSameVoters(n) (!hasD(n))
#endif
#define mayUse(n, p) (pledgedEpoch(p) != 0 && (id(n) == p || id(n) == C) && \
  isOfTheLatest(n, p) && counts(n, 1 - p) && !has(me.heardLost, 1 - p) && hasSameVoters(n))

inline join(n) {
  kept = me.floor; beginRound(n, JOINED); me.floor = (kept > me.log -> kept : 0); kept = 0;
  me.former = 0; printf("%d joins\n", n)
}

inline hearOne(n) {
  if :: hear(n, A) :: hear(n, B) :: hear(n, C) :: hear(n, D) :: hear(n, A2) :: hear(n, B2) :: true fi
}

inline claim(n) {
  claims++; own(n) = (latestKnown(n) / 8 + 1) * 8 + claims;
  me.former = 0; beginRound(n, SECOND_ROUND); printf("%d takes epoch %d\n", n, own(n))
}

/* It is one step, since the second round asks all of it again. */
inline firstRound(n) {
  hearOne(n); hearOne(n);
  if
  :: d_step { (heardAll(n) || n == C && (mayUse(n, A) || mayUse(n, B))) && claims < MOST_CLAIMS -> me.heirOf = 0; claim(n) }
  :: d_step { n != C && mayUse(n, (id(n) % 2)) && claims < MOST_CLAIMS ->
       me.bound = mine.serial; me.heirOf = mine.epoch; printf("with the pledge, "); claim(n) }
  :: d_step { beginRound(n, FIRST_ROUND); me.former = 0 }
  fi
}

inline act(n) {
  if
  :: heartbeat(n)
  :: atomic { me.role == FIRST_ROUND -> firstRound(n) }
  :: atomic { me.role == SECOND_ROUND -> hearOne(n);
       if :: me.role == FIRST_ROUND -> beginRound(n, FIRST_ROUND); me.former = 0 :: else fi }
  :: d_step { me.role == SECOND_ROUND && heardAll(n) -> join(n) }
  :: d_step { me.role == SECOND_ROUND && mayUse(n, A) -> printf("by A's pledge, "); me.floor = higher(me.floor, pledgedLog(A)); join(n) }
#ifdef BROKEN_PLEDGE_STATES_NO_LOG
  :: d_step { me.role == SECOND_ROUND && mayUse(n, B) -> join(n) }
#else
  :: d_step { me.role == SECOND_ROUND && mayUse(n, B) -> printf("by B's pledge, "); me.floor = higher(me.floor, pledgedLog(B)); join(n) }
#endif
  fi
}

/* Faults. */

inline start(n) { faults++; beginRound(n, FIRST_ROUND); me.former = 0 }

inline restart(n) {
  if
  :: d_step { faults < MOST_FAULTS && me.role != OFF -> start(n); printf("%d restarts\n", n) }
  :: d_step { faults < MOST_FAULTS && me.role != OFF && !me.lost && !me.copy && me.floor == 0 ->
#ifdef BROKEN_VOUCH_ENDS_A_BOND
       me.bound = 0;
#endif
       start(n); printf("vouched for, "); join(n) }
  fi
}

inline rollBack(n, epochsToo) {
  d_step { faults < MOST_FAULTS && !anyCopy ->
    start(n); me.log = 0; me.bound = 0; me.heirOf = 0; me.lost = 0; me.copy = 1; rolledBack = 1;
    if :: epochsToo -> for (i : A .. C) { me.epoch[i] = FIRST_EPOCH }; i = 0 :: else fi;
    printf("%d is rolled back\n", n) }
}

inline twin(n, isEmpty) {
  d_step { faults < MOST_FAULTS && me.role == OFF && !rolledBack && (!isEmpty || !anyCopy) && moved == 0 ->
    start(n); me.copy = 1; me.lost = isEmpty || process[id(n)].lost; rolledBack = isEmpty;
    if
    :: !isEmpty -> me.log = process[id(n)].log; me.bound = process[id(n)].bound; me.heirOf = process[id(n)].heirOf;
       for (i : A .. C) { me.epoch[i] = process[id(n)].epoch[i] }; i = 0
    :: else
    fi; printf("%d starts\n", n) }
}

active proctype Run() {
  byte i, kept;
  d_step {
    for (kept : A .. D) { for (i : A .. C) { process[kept].epoch[i] = FIRST_EPOCH } };
    process[A].role = JOINED; process[B].role = JOINED; process[C].role = JOINED; i = 0; kept = 0
  }
#ifdef ONLY_A
  onlyA = 1;
#else
  if :: onlyA = !deep :: skip fi;
#endif
end:
  do
  :: act(A) :: act(B) :: act(C) :: act(A2) :: act(B2)
  :: commit(A, B) :: commit(A, B2) :: commit(A2, B) :: commit(A2, B2)
  :: commit(A, C) :: commit(A2, C) :: commit(B, C) :: commit(B2, C)
  :: pledge(A) :: pledge(A2) :: release(A)
  :: restart(A) :: rollBack(A, false) :: rollBack(A, true) :: twin(A2, false)
  :: atomic { deep -> if :: twin(A2, true) :: else fi }
  :: atomic { deep && !onlyA -> if :: rollBack(C, true) :: else fi }
  :: atomic { !onlyA ->
       if
       :: commit(A, D) :: commit(C, D) :: move(A, B) :: move(A, C) :: move(B, C)
       :: pledge(B) :: pledge(B2) :: release(B)
       :: restart(C) :: rollBack(C, false) :: twin(B2, false) :: twin(B2, true)
       :: true
       fi }
  od
}
