/*
 * A restart that counts as a pause: promise 1. Braid does not do this; journal/resuming.md says
 * why. The restart check and the epochs are those of rejoin.pml.
 *
 * Each machine keeps a memo of its replica's state in memory that outlives the process, and that no
 * disk snapshot holds. A replica whose disk has all that the memo names rejoins with no witness.
 * It writes its disk, then its memo, and then sends, and may crash between any two of those.
 *
 * A, B and C vote, and B leads. Replica A has a second machine, TWIN, which may start on an empty
 * disk, on a copy of A's, or on A's own volume. A or B may come back on a snapshot, while no other
 * replica has a disk to catch up. A machine may reboot. An operator may vouch, and tells the truth.
 *
 * Always: a term has one leader, whose log holds all that was committed in earlier terms.
 */
#define MOST_STARTS 2 /* That of TWIN is one. */
#ifdef BROKEN_MEMO_OMITS_PEERS_EPOCHS
#define MOST_CANDIDACIES 2 /* It does no harm in fewer. */
#else
#define MOST_CANDIDACIES 1
#endif

#define A 0
#define B 1
#define C 2
#define TWIN 3
#define id(n)        ((n) % 3)
#define third(n, m)  (3 - id(n) - id(m))
#define has(set, n)  (((set) >> (n)) & 1)
#define higher(a, b) (a > b -> a : b)
#define entry(t)     (1 << (t))
#define supersedes(recorded, epoch) ((recorded) != (epoch) && (recorded) / 2 >= (epoch) / 2)

mtype = { OFF, FIRST_ROUND, SECOND_ROUND, FOLLOWER, CANDIDATE, LEADER };

typedef Saved { byte log, term, epoch[3]; bit lost }

typedef Process {
  mtype role = FOLLOWER;
  byte voted; /* 1 + its candidate. After a restart it votes for nobody in the term that it has. */
  byte floor
}

Saved disk[4], memo[4]; /* One whose term is 0 is empty, or void. */
Process process[4];
byte committed, led = entry(1), starts, candidacies, drawn;
byte behind; /* The machines on an old or empty disk that have yet to catch up. No replica sees this. */

#define me          process[n]
#define own(n)      disk[n].epoch[id(n)]
#define isIn(n)     (process[n].role == FOLLOWER || process[n].role == CANDIDATE || process[n].role == LEADER)
#define isAsking(n) (process[n].role == FIRST_ROUND || process[n].role == SECOND_ROUND)
#define lacksACommit(n) (process[n].role == LEADER && (committed & (entry(disk[n].term) - 1) & ~disk[n].log) != 0)
#define nothingIsLost   (!lacksACommit(A) && !lacksACommit(B) && !lacksACommit(C) && !lacksACommit(TWIN))

#define copy(to, from) \
  to.log = from.log; to.term = from.term; to.lost = from.lost; to.epoch[A] = from.epoch[A]; to.epoch[B] = from.epoch[B]
#define erase(it) it.log = 0; it.term = 0; it.lost = 0; it.epoch[A] = 0; it.epoch[B] = 0

#define isNews(n, of, e) ((e) / 2 > disk[n].epoch[of] / 2)
#define note(n, of, e)   disk[n].epoch[of] = (isNews(n, of, e) -> (e) : disk[n].epoch[of])
#define admits(n, from)  (!supersedes(disk[n].epoch[id(from)], own(from)))

/* The memo. */

#ifdef BROKEN_MEMO_BELOW_THE_FLOOR
#define keepsAMemo(n) isIn(n)
#else
#define keepsAMemo(n) (isIn(n) && process[n].floor == 0)
#endif

#define covers(a, b) (a.term >= b.term && a.log >= b.log && a.epoch[A] >= b.epoch[A] && a.epoch[B] >= b.epoch[B])

#ifdef BROKEN_MEMO_OMITS_PEERS_EPOCHS
#define matches(n) (disk[n].term >= memo[n].term && disk[n].log >= memo[n].log)
#else
#define matches(n) covers(disk[n], memo[n])
#endif
#define mayResume(n) (memo[n].term && matches(n) && own(n) == memo[n].epoch[id(n)] && !disk[n].lost)

/* A step that only writes the disk leaves the memo behind, as a crash between the two would. */
#ifdef BROKEN_SENDS_BEFORE_THE_MEMO
#define send(n) skip
#else
#define send(n) if :: n != C && keepsAMemo(n) -> copy(memo[n], disk[n]) :: else fi /* C never restarts. */
#endif

/* Raft. */

#define talk(n, m) (id(n) != id(m) && isIn(m) && admits(n, m) && admits(m, n))
#define follow(f, t) disk[f].term = t; process[f].role = FOLLOWER; process[f].voted = 0
#define checkCaughtUp(f) \
  if :: disk[f].log >= process[f].floor -> process[f].floor = 0; disk[f].lost = 0; behind = behind & ~(1 << f) :: else fi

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
       behind = behind | (id(n) == A || id(m) == A -> isAsking(A) << A | isAsking(TWIN) << TWIN : 0);
       printf("%d acknowledges it, and %d commits\n", m, n); assert(nothingIsLost) }
  fi
}

inline stand(n) {
  d_step { isIn(n) && me.floor == 0 && candidacies < MOST_CANDIDACIES ->
    candidacies++; disk[n].term++; me.role = CANDIDATE; printf("%d stands in term %d\n", n, disk[n].term) }
}

/* The restart check. */

inline become(n, what) { me.role = what; me.voted = 0; me.floor = 0 }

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
#define above(e) ((e) / 2 * 2 + 2 + has(drawn, (e) / 2 * 2 + id(n)))
#define take(e)  own(n) = e; drawn = drawn | 1 << (own(n) / 2 * 2 - 2 + id(n))

/* A round with w and C is one step, but a question may also reach one witness alone. */
inline ask(n, w) {
  if
  :: d_step { isAsking(n) && id(w) != id(n) && process[w].role != OFF && isNews(w, id(n), own(n)) -> note(w, id(n), own(n)) }
  :: d_step { isAsking(n) && id(w) != id(n) && process[w].role != OFF && w != C ->
       hear(n, w); hear(n, C); printf("%d hears from %d and 2\n", n, w);
       kept = above(higher(own(n), higher(disk[w].epoch[id(n)], disk[C].epoch[id(n)])));
       if
       :: counts(n, w) && me.role == FIRST_ROUND && kept < 6 ->
          take(kept); me.role = SECOND_ROUND; printf("%d takes epoch %d\n", n, own(n))
       :: counts(n, w) && me.role == SECOND_ROUND ->
          me.role = FOLLOWER; disk[n].term = higher(disk[n].term, higher(disk[w].term, disk[C].term));
          me.floor = higher(disk[w].log, disk[C].log); checkCaughtUp(n); send(n); printf("%d joins\n", n)
       :: else
       fi;
       kept = 0 }
  fi
}

/*
 * A vouch needs only one witness, so the other may never hear of it. A volume that has moved may
 * therefore be vouched for only once its former machine has lost its memo.
 */
#if defined(BROKEN_VOUCH_BESIDE_A_MEMO) || defined(BROKEN_VOUCH_ONLY_TAKES_AN_EPOCH)
#define leftNoMemo(n) true
#else
#define leftNoMemo(n) (id(n) != A || memo[TWIN - n].term == 0)
#endif
#define isTheOnlyDisk(n) (id(n) != A || process[TWIN - n].role == OFF)

inline vouch(n) {
  d_step { me.role == FIRST_ROUND && !has(behind, n) && !disk[n].lost && isTheOnlyDisk(n) && leftNoMemo(n) ->
#ifdef BROKEN_VOUCH_ONLY_TAKES_AN_EPOCH
    take(above(own(n)));
#endif
    become(n, FOLLOWER); printf("%d is vouched for\n", n) }
}

inline act(n) {
  if
  :: stand(n) :: reach(n, A) :: reach(n, B) :: reach(n, C) :: reach(n, TWIN)
  :: ask(n, A) :: ask(n, B) :: ask(n, C) :: ask(n, TWIN) :: vouch(n)
  fi
}

/* Faults. */

inline start(n) {
  starts++;
  if
  :: mayResume(n) -> become(n, FOLLOWER); printf("%d resumes\n", n)
  :: else -> erase(memo[n]); become(n, FIRST_ROUND); printf("%d starts, and asks its witnesses\n", n)
  fi;
  skip /* A d_step may not end in a choice. */
}

#define mayStart       (starts < MOST_STARTS)
#define mayLoseData(n) ((behind & (id(n) == A -> 1 << B : 1 << A | 1 << TWIN)) == 0)

/* A snapshot may lack entries and terms, its own epoch, or its peers' epochs. */
inline rollBack(n, entries, ownEpoch, epochs) {
  d_step { mayStart && n != TWIN && mayLoseData(n) ->
    printf("%d gets a snapshot\n", n);
    if :: entries -> disk[n].log = 0; disk[n].term = 1 :: else fi;
    if :: ownEpoch -> own(n) = 0; disk[n].lost = 0 :: else fi;
    if :: epochs -> disk[n].epoch[1 - id(n)] = 0 :: else fi;
    behind = behind | 1 << n; start(n) }
}

inline strike(n) {
  if
  :: d_step { mayStart && me.role != OFF -> start(n) }
  :: d_step { mayStart && me.role != OFF && memo[n].term -> erase(memo[n]); start(n) }
  :: d_step { me.role == OFF && memo[n].term -> erase(memo[n]); printf("%d reboots\n", n) }
  :: rollBack(n, 0, 0, 1) :: rollBack(n, 0, 1, 1) :: rollBack(n, 1, 0, 0) :: rollBack(n, 1, 0, 1) :: rollBack(n, 1, 1, 1)
  fi
}

active proctype Run() {
  byte kept;
  d_step {
    disk[A].term = 1; disk[B].term = 1; disk[C].term = 1;
    process[B].role = LEADER; disk[B].log = entry(1); process[TWIN].role = OFF;
    copy(memo[A], disk[A]); copy(memo[B], disk[B])
  }
end:
  do
  :: act(A) :: act(B) :: act(C) :: act(TWIN)
  :: strike(A) :: strike(B) :: strike(TWIN)
  :: d_step { mayStart && process[TWIN].role == OFF && mayLoseData(A) ->
       printf("3 gets an empty disk\n"); disk[TWIN].lost = 1; behind = behind | 1 << TWIN; start(TWIN) }
  :: d_step { mayStart && process[TWIN].role == OFF && mayLoseData(A) ->
       printf("3 gets a copy\n"); copy(disk[TWIN], disk[A]); behind = behind | 1 << TWIN;
#ifdef BROKEN_MEMO_IS_COPIED_WITH_THE_DISK
       copy(memo[TWIN], memo[A]);
#endif
       start(TWIN) }
  :: d_step { mayStart && process[TWIN].role == OFF && !has(behind, A) ->
       printf("3 gets the volume of 0\n"); copy(disk[TWIN], disk[A]); become(A, OFF); start(TWIN) }
  od
}
