/*
 * A restart beside an outage: promise 1. The restart check and the epochs are those of rejoin.pml.
 * pledge.pml has a memo beside pledges, and beside a change of voters.
 *
 * A replica may name one process of a peer on its disk, as its partner. Its machine then keeps a memo of its state,
 * in memory that outlives the process. If its disk has all that the memo names, or is vouched for, the
 * partner is its only witness. It writes its disk, then its memo, and then sends, and may crash between
 * any two of those. Until that process is known to have ended, the disk has no dealings with any other of
 * that peer's that has yet to join.
 *
 * A, B and C vote, and B leads. A and B each have a second machine, which may start on an empty disk or
 * a copy while the first runs on. A's may also get A's own volume, or a clone of A's stopped machine with
 * its memo. A snapshot that returns with its memory is such a clone, whose original is silent.
 * A or B may come back on a snapshot of its disk, while no other replica has a disk to catch up.
 * A machine may reboot. An operator may vouch, and tells the truth. Whoever says that a process has
 * ended does too: its successor on that machine, its own disk after an orderly stop, or an operator.
 *
 * Always: a term has one leader, whose log holds all that was committed in earlier terms.
 */
#ifndef MOST_STARTS
#define MOST_STARTS 2
#endif
#ifndef MOST_CANDIDACIES
#define MOST_CANDIDACIES 1
#endif
#ifndef MOST_NAMINGS
#define MOST_NAMINGS 0 /* A begins with a partner. This counts changes, by A or B. */
#endif
#ifdef DEEP
#define deep true
#else
#define deep false /* It leaves out reboots, B's restarts, and faults that rejoin.pml has. */
#endif

#define A 0
#define B 1
#define C 2
#define A2 3
#define B2 4
#define id(n)        ((n) % 3)
#define twin(n)      (((n) + 3) % 6)
#define third(n, m)  (3 - id(n) - id(m))
#define has(set, n)  (((set) >> (n)) & 1)
#define higher(a, b) (a > b -> a : b)
#define entry(t)     (1 << (t))
#define supersedes(recorded, epoch) ((recorded) != (epoch) && (recorded) / 2 >= (epoch) / 2)

mtype = { OFF, FIRST_ROUND, SECOND_ROUND, FOLLOWER, CANDIDATE, LEADER };

typedef Saved { byte log, term, epoch[3], partner; bit lost } /* The partner is a process; or 0. */

typedef Process {
  mtype role = FOLLOWER;
  byte voted; /* 1 + its candidate. After a restart it votes for nobody in the term that it has. */
  byte floor, serial; /* Divided by 3, that leaves its replica. */
  bit vouched, freed
}

Saved disk[5], memo[5]; /* One whose term is 0 is empty, or void. */
Process process[5];
byte committed, led = entry(1), starts, candidacies, namings, drawn;
byte behind; /* The machines on an old or empty disk that have yet to catch up. No replica sees this. */

#define me          process[n]
#define own(n)      disk[n].epoch[id(n)]
#define isIn(n)     (process[n].role == FOLLOWER || process[n].role == CANDIDATE || process[n].role == LEADER)
#define isAsking(n) (process[n].role == FIRST_ROUND || process[n].role == SECOND_ROUND)
#define lacksACommit(n) (process[n].role == LEADER && (committed & (entry(disk[n].term) - 1) & ~disk[n].log) != 0)
#define nothingIsLost   (!lacksACommit(A) && !lacksACommit(B) && !lacksACommit(C) && !lacksACommit(A2) && !lacksACommit(B2))

#define copy(to, from) \
  to.log = from.log; to.term = from.term; to.lost = from.lost; to.partner = from.partner; \
  to.epoch[A] = from.epoch[A]; to.epoch[B] = from.epoch[B]
#define erase(it) it.log = 0; it.term = 0; it.lost = 0; it.partner = 0; it.epoch[A] = 0; it.epoch[B] = 0

#define isNews(n, of, e) ((e) / 2 > disk[n].epoch[of] / 2)
#define note(n, of, e)   disk[n].epoch[of] = (isNews(n, of, e) -> (e) : disk[n].epoch[of])
#define admits(n, from)  (!supersedes(disk[n].epoch[id(from)], own(from)))

/* The memo. One that a process has taken over lasts through its restart check. */

#ifdef BROKEN_MEMO_BELOW_THE_FLOOR
#define isCaughtUp(n) isIn(n)
#else
#define isCaughtUp(n) (isIn(n) && process[n].floor == 0)
#endif
#define keepsAMemo(n) (disk[n].partner && !disk[n].lost && (memo[n].term || isCaughtUp(n)))

#define fits(n) (memo[n].term && !disk[n].lost && disk[n].log >= memo[n].log && disk[n].partner == memo[n].partner && \
                 disk[n].epoch[A] == memo[n].epoch[A] && disk[n].epoch[B] == memo[n].epoch[B])

/* A step that only writes the disk leaves the memo behind, as a crash between the two would. */
#define update(n) if :: keepsAMemo(n) -> copy(memo[n], disk[n]) :: else -> erase(memo[n]) fi
#ifdef BROKEN_SENDS_BEFORE_THE_MEMO
#define send(n) skip
#else
#define send(n) update(n)
#endif

/* Whom it names, and when, is no part of the argument. */
inline name(n, w) {
  d_step { namings < MOST_NAMINGS && isIn(n) && isIn(w) && (w == n || admits(n, w)) ->
    namings++; erase(memo[n]); note(n, id(w), own(w));
    disk[n].partner = (w == n -> 0 : process[w].serial); update(n); printf("%d names %d\n", n, w) }
}

/* Raft. */

#define talk(n, m) (id(n) != id(m) && isIn(m) && admits(n, m) && admits(m, n))
#define follow(f, t) disk[f].term = t; process[f].role = FOLLOWER; process[f].voted = 0
#define checkCaughtUp(f) \
  if :: disk[f].log >= process[f].floor -> process[f].floor = 0; disk[f].lost = 0; behind = behind & ~(1 << f) :: else fi

#define outdate(n) behind = behind | (n != C && isAsking(twin(n) % 5) -> 1 << twin(n) : 0)

inline reach(n, m) {
  if
  :: d_step { me.role == CANDIDATE && talk(n, m) && disk[m].term < disk[n].term &&
              disk[n].log >= disk[m].log && disk[n].log >= process[m].floor ->
       send(n); follow(m, disk[n].term); process[m].voted = 1 + n; printf("%d votes for %d\n", m, n) }
  :: d_step { me.role == CANDIDATE && talk(n, m) && disk[m].term == disk[n].term && process[m].voted == 1 + n ->
       send(m); printf("%d leads term %d\n", n, disk[n].term); process[m].voted = 0;
       assert(!has(led, disk[n].term)); led = led | entry(disk[n].term);
       me.role = LEADER; disk[n].log = disk[n].log | entry(disk[n].term); assert(nothingIsLost) }
  :: d_step { me.role == LEADER && talk(n, m) && disk[m].term <= disk[n].term && disk[m].log != disk[n].log ->
       send(n); follow(m, disk[n].term); disk[m].log = disk[n].log; checkCaughtUp(m);
       printf("%d saves the log of %d\n", m, n) }
  :: d_step { me.role == LEADER && talk(n, m) && disk[m].term == disk[n].term && disk[m].log == disk[n].log &&
              !has(committed, disk[n].term) ->
       send(m); note(n, id(m), own(m)); committed = committed | entry(disk[n].term);
       outdate(n); outdate(m);
       printf("%d acknowledges it, and %d commits\n", m, n); assert(nothingIsLost) }
  fi
}

inline stand(n) {
  d_step { (deep || id(n) != B) && isIn(n) && me.floor == 0 && candidacies < MOST_CANDIDACIES ->
    candidacies++; disk[n].term++; me.role = CANDIDATE; printf("%d stands in term %d\n", n, disk[n].term) }
}

/* The restart check. */

inline become(n, what) { me.role = what; me.voted = 0; me.floor = 0; me.vouched = 0; me.freed = 0 }

/* An old disk beside a lost one is two losses at once, which no rule survives, so it is left out. */
#define lacksData(n) (disk[n].lost || has(behind, n))
#define counts(n, w) (!(lacksData(n) && lacksData(w)) && (disk[w].lost || admits(n, w)))

inline hear(n, w) {
  note(w, id(n), own(n)); send(w);
  note(n, id(w), own(w)); note(n, third(n, w), disk[w].epoch[third(n, w)]);
  if
  :: !disk[w].lost && supersedes(disk[w].epoch[third(n, w)], disk[n].epoch[third(n, w)]) ->
     disk[n].epoch[third(n, w)] = disk[w].epoch[third(n, w)]
  :: else
  fi;
  if :: supersedes(disk[w].epoch[id(n)], own(n)) -> disk[n].lost = 1; me.role = FIRST_ROUND :: else fi
}

/* An epoch is twice its count, and one more if that was drawn before: those are its random bits. */
#define above(e) ((e) / 2 * 2 + 2 + has(drawn, (e) / 2 * 4 + id(n)))
#define take(e)  own(n) = e; drawn = drawn | 1 << (own(n) * 2 - 4 + id(n))

inline endRound(n, w, v) {
  kept = above(higher(own(n), higher(disk[w].epoch[id(n)], disk[v].epoch[id(n)])));
  if
  :: me.role == FIRST_ROUND && kept < 6 && !has(drawn, kept * 2 - 4 + id(n)) ->
     take(kept); me.role = SECOND_ROUND; update(n); printf("%d takes epoch %d\n", n, own(n))
  :: me.role == SECOND_ROUND ->
     me.role = FOLLOWER; me.vouched = 0; disk[n].term = higher(disk[n].term, higher(disk[w].term, disk[v].term));
     me.floor = (w == v -> 0 : higher(disk[w].log, disk[v].log)); /* A partner's floor is not needed. */
     checkCaughtUp(n); update(n); outdate(n); printf("%d joins\n", n)
  :: else
  fi
}

#define isOfPartnersReplica(n, w) (disk[n].partner && id(disk[n].partner) == id(w))
#if defined(BROKEN_ANY_PEER_WILL_DO)
#define isPartner(n, w) true
#elif defined(BROKEN_ANY_PROCESS_OF_THE_PEER_WILL_DO)
#define isPartner(n, w) isOfPartnersReplica(n, w)
#else
#define isPartner(n, w) (disk[n].partner == process[w].serial)
#endif

/* Its partner may still run, and so clear a copy of this disk and memo. */
#define runs(p)   (process[(p) % 6].serial == (p))
#define isHeld(n) (isAsking(n) && disk[n].partner && runs(disk[n].partner) && !process[n].freed)
#define shuns(n, w) (isHeld(n) && isOfPartnersReplica(n, w) && !isPartner(n, w))
#if defined(BROKEN_HELD_DISK_TESTIFIES)
#define mayMeet(n, w) (!shuns(n, w))
#elif defined(BROKEN_HELD_DISK_COUNTS_ANY_PROCESS)
#define mayMeet(n, w) (!shuns(w, n))
#else
#define mayMeet(n, w) (!shuns(n, w) && !shuns(w, n))
#endif
#define isCurrent(n) ((memo[n].term || me.vouched) && !disk[n].lost)
#define mayAsk(n, w) (isAsking(n) && id(w) != id(n) && process[w].role != OFF)

/* A round is one step, but a question may also reach one witness alone. */
inline ask(n, w) {
  if
  :: d_step { deep && mayAsk(n, w) && isNews(w, id(n), own(n)) -> note(w, id(n), own(n)) }
  :: d_step { shuns(n, w) && isIn(w) && admits(n, w) -> me.freed = 1; printf("%d hears that %d has joined\n", n, w) }
  :: d_step { mayAsk(n, w) && w != C && mayMeet(n, w) ->
       hear(n, w); hear(n, C); printf("%d hears from %d and 2\n", n, w);
       if :: counts(n, w) -> endRound(n, w, C) :: else fi; kept = 0 }
  :: d_step { mayAsk(n, w) && isPartner(n, w) && isCurrent(n) && !disk[w].lost ->
       hear(n, w); printf("%d hears from %d alone\n", n, w);
#ifdef BROKEN_PARTNER_RECORDS_NO_NEW_EPOCH
       me.role = (isCurrent(n) -> SECOND_ROUND : me.role);
#endif
       if :: counts(n, w) && isCurrent(n) -> endRound(n, w, w) :: else fi; kept = 0 }
  fi
}

/* An operator. */

#define lacksAnEpoch(n) (disk[n].epoch[(n + 1) % 3 % 2] < disk[twin(n) % 5].epoch[(n + 1) % 3 % 2])
#define mayVouch(n) ((deep || id(n) == A) && me.role == FIRST_ROUND && !has(behind, n) && !disk[n].lost && \
                     !isIn(twin(n) % 5) && !process[twin(n) % 5].vouched && !lacksAnEpoch(n))
#ifdef BROKEN_VOUCH_NEEDS_NO_PARTNER
#define needsItsPartner(n) false
#else
#define needsItsPartner(n) isHeld(n)
#endif
#ifdef BROKEN_VOUCH_OUTLASTS_THE_PARTNER
#define isVouchedFor(n) (mayVouch(n) || me.vouched && !disk[n].lost)
#else
#define isVouchedFor(n) mayVouch(n)
#endif

inline vouch(n) {
  if
  :: d_step { mayVouch(n) && needsItsPartner(n) && !me.vouched -> me.vouched = 1; printf("%d is vouched for\n", n) }
  :: d_step { isVouchedFor(n) && !needsItsPartner(n) ->
       become(n, FOLLOWER); outdate(n); printf("%d is vouched for, and joins\n", n) }
  fi
}

inline act(n, peer, itsTwin) {
  if
  :: stand(n) :: reach(n, peer) :: reach(n, itsTwin) :: reach(n, C)
  :: ask(n, peer) :: ask(n, itsTwin) :: ask(n, C) :: vouch(n)
  :: name(n, n) :: name(n, peer) :: name(n, itsTwin) :: name(n, C)
  fi
}

/* Faults. */

inline start(n) {
  if :: fits(n) -> disk[n].term = higher(disk[n].term, memo[n].term) :: else -> erase(memo[n]) fi;
  me.serial = 6 * (1 + starts) + n; become(n, FIRST_ROUND); printf("%d starts\n", n)
}

#define mayStart    (starts < MOST_STARTS)
#define mayLoseData(n) ((behind & (id(n) == A -> 1 << B | 1 << B2 : 1 << A | 1 << A2)) == 0)
#define isUnused(n)    (mayStart && process[n].role == OFF)

/* A snapshot may lack entries and terms, its own epoch, or its peers' epochs. It names what the memo does. */
inline rollBack(n, entries, ownEpoch, epochs) {
  d_step { mayStart && (n == A && !ownEpoch || deep && n < C) && mayLoseData(n) ->
    printf("%d gets a snapshot\n", n);
    if :: entries -> disk[n].log = 0; disk[n].term = 1 :: else fi;
    if :: ownEpoch -> own(n) = 0; disk[n].lost = 0 :: else fi;
    if :: epochs -> disk[n].epoch[1 - id(n)] = 0 :: else fi;
    behind = behind | 1 << n; starts++; start(n) }
}

inline strike(n) {
  if
  :: d_step { mayStart && (deep || n == A) && me.role != OFF -> starts++; start(n) }
  :: d_step { mayStart && deep && me.role != OFF && memo[n].term -> erase(memo[n]); starts++; start(n) }
  :: rollBack(n, 0, 0, 1) :: rollBack(n, 0, 1, 1) :: rollBack(n, 1, 0, 0) :: rollBack(n, 1, 0, 1) :: rollBack(n, 1, 1, 1)
  fi
}

/* A term has one entry here, so a leader's copy must also be able to lack it. */
inline addMachine(n) {
  if
  :: d_step { n == B2 && isUnused(n) && mayLoseData(n) ->
       printf("4 gets an older copy\n"); copy(disk[n], disk[B]); disk[n].log = 0; behind = behind | 1 << n; starts++; start(n) }
  :: d_step { deep && isUnused(n) && mayLoseData(n) ->
       printf("%d gets an empty disk\n", n); disk[n].lost = 1; behind = behind | 1 << n; starts++; start(n) }
  :: d_step { (deep || n == A2) && isUnused(n) && mayLoseData(n) ->
       printf("%d gets a copy\n", n); copy(disk[n], disk[id(n)]); behind = behind | 1 << n;
#ifdef BROKEN_MEMO_IS_COPIED_WITH_THE_DISK
       copy(memo[n], memo[id(n)]);
#endif
       starts++; start(n) }
  fi
}

active proctype Run() {
  byte kept;
  d_step {
    disk[A].term = 1; disk[B].term = 1; disk[C].term = 1;
    process[B].role = LEADER; disk[B].log = entry(1); process[A2].role = OFF; process[B2].role = OFF;
    process[A].serial = 6 + A; process[B].serial = 6 + B; process[C].serial = 6 + C
  }
  if :: disk[A].partner = 6 + B :: deep -> disk[A].partner = 6 + C fi;
  d_step { copy(memo[A], disk[A]) }
end:
  do
  :: act(A, B, B2) :: act(A2, B, B2) :: act(B, A, A2) :: act(B2, A, A2)
  :: stand(C) :: reach(C, A) :: reach(C, A2) :: reach(C, B) :: reach(C, B2)
  :: strike(A) :: strike(B) :: strike(A2) :: addMachine(A2) :: addMachine(B2)
  :: d_step { isUnused(A2) && !has(behind, A) ->
       printf("3 gets the volume of 0, which keeps a snapshot of it\n");
       copy(disk[A2], disk[A]); starts++; start(A); start(A2) }
  :: d_step { isUnused(A2) && memo[A].term ->
       printf("3 is a clone of 0\n"); behind = behind | has(behind, A) << A2;
       copy(disk[A2], disk[A]); copy(memo[A2], memo[A]); starts++; start(A); start(A2) }
  od
}
