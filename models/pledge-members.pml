/*
 * Pledges, while a replica is replaced: promise 1. pledge.pml has a finer model of the pledge
 * itself, and membership.pml of the replacement.
 *
 * A, B and C vote, and A leads. D is added, is promoted, and takes the place of any one of them.
 * At any step one voter of three may pledge to a second against the third. Either of that pair may
 * then come back with the disk that it had at the start, and ask any of the others.
 *
 * A log is a set of entries, one bit each, ordered by term and then by index. An election is one
 * step, and so is an inquiry.
 *
 * Always: a leader has all that was committed in earlier terms.
 */
#define TERMS 2 /* It also holds with three (23 million states), which is too slow for CI. */

#define A 0
#define B 1
#define C 2
#define D 3
#define NOBODY 4
#define node(n)      (1 << (n))
#define has(set, n)  (((set) >> (n)) & 1)
#define size(set)    (has(set, A) + has(set, B) + has(set, C) + has(set, D))
#define higher(a, b) (a > b -> a : b)

/* The entries that a leader may write, in this order, as they are in term 1. */
#define NEW_TERM 1
#define ADD      2
#define PROMOTE  4
#define REMOVE   8
#define DATA     16
#define entry(kind, t) ((kind) << (5 * ((t) - 1)))
#define holds(l, kind) (((l) & ((kind) * 1057)) != 0) /* In any term. */

#define stepsIn(l)  (holds(l, ADD) + holds(l, PROMOTE) + holds(l, REMOVE))
#define votersAt(s) (s < 2 -> 7 : (s == 2 -> 15 : 15 & ~node(outgoing)))
#define membersAt(s) (s == 1 -> 15 : votersAt(s))
#define voters(l)   votersAt(stepsIn(l))
#define isMajority(set, l) (2 * size((set) & voters(l)) > size(voters(l)))

short log[4], floor[4];
short committed = NEW_TERM;
short inOwnTerm = NEW_TERM; /* The entries that were committed in their own term. */
byte term[4] = 1;
byte latest = 1, leading = node(A), atRest = node(A), acked[4];
byte outgoing;
byte pledger = NOBODY, holder, against, pledgedTerm;
short pledgedLog;
bit bound, rolledBack;
hidden int i, ballots, steps, views, witnesses, heardLog, heardTerm;

#define talk(n, m) (!bound || (node(n) | node(m)) != (node(pledger) | node(against)))
#define isSafe(n)  (!has(leading, n) || (inOwnTerm & (entry(NEW_TERM, term[n]) - 1) & ~log[n]) == 0)
#define nothingIsLost (isSafe(A) && isSafe(B) && isSafe(C) && isSafe(D))

inline follow(n, t) {
  term[n] = t; acked[n] = 0; leading = leading & ~node(n); atRest = atRest & ~node(n)
}

inline write(n, kind) {
  log[n] = log[n] | entry(kind, term[n]); acked[n] = 0; atRest = atRest & ~node(n)
}

/* Raft. */

#define grants(v, n) (talk(v, n) && log[v] <= log[n] && floor[v] <= log[n] -> node(v) : 0)
#define willing(n)   (grants(A, n) | grants(B, n) | grants(C, n) | grants(D, n))

inline stand(n, set) {
  d_step { latest < TERMS && has(voters(log[n]) & (set), n) && ((set) & ~willing(n)) == 0 &&
           isMajority(set, log[n]) ->
    latest++;
    for (i : A .. D) { if :: has(set, i) -> follow(i, latest) :: else fi }
    leading = leading | node(n); write(n, NEW_TERM);
    printf("%d leads term %d\n", n, latest); assert(nothingIsLost) }
}

inline append(n, f) {
  d_step { has(leading, n) && f != n && talk(n, f) && !has(acked[n], f) && term[f] <= term[n] &&
           has(membersAt(stepsIn(log[n])), f) ->
    follow(f, term[n]); log[f] = log[n]; acked[n] = acked[n] | node(f);
    floor[f] = (log[f] >= floor[f] -> 0 : floor[f]);
    printf("%d acknowledges the log of %d\n", f, n) }
}

/* The inquiry. The newest membership that it hears of may be uncommitted, beside the one before. */

#ifdef BROKEN_REMOVED_HOLDER_COUNTS
#define holderVotes true
#else
#define holderVotes has(votersAt(steps) & votersAt(views), holder)
#endif

inline inquire(n, heard) {
  d_step { !rolledBack && pledger != NOBODY && (n == pledger || n == against) && has(heard, holder) &&
           ((heard) & (node(pledger) | node(against))) == 0 ->
    steps = stepsIn(pledgedLog); heardLog = pledgedLog; heardTerm = pledgedTerm;
    for (i : A .. D) {
      if
      :: has(heard, i) ->
         steps = higher(steps, stepsIn(log[i])); heardTerm = higher(heardTerm, term[i]);
         heardLog = (has(voters(log[i]), i) -> higher(heardLog, log[i]) : heardLog)
      :: else
      fi
    }
    views = (steps > stepsIn(committed) -> steps - 1 : steps);
    witnesses = (membersAt(steps) | membersAt(views)) & ~node(pledger) & ~node(against);
    if
    :: (witnesses & ~(heard)) == 0 && holderVotes ->
       rolledBack = 1; follow(n, heardTerm); log[n] = (n == D -> 0 : NEW_TERM); floor[n] = heardLog;
       bound = bound || n == pledger;
       printf("%d comes back with an old disk, and is cleared by the pledge\n", n)
    :: else
    fi }
}

/* A pledge binds until its pledger knows that one of the other two has been removed. */

#ifdef BROKEN_PLEDGE_ENDS_AT_THE_PROMOTION
#define isOver(l) (holds(l & committed, PROMOTE))
#else
#define isOver(l) \
  (holds(l & committed, REMOVE) && !holds(pledgedLog, REMOVE) && outgoing != pledger)
#endif

inline pledge(n, h, a) {
  d_step { pledger == NOBODY && voters(log[n]) == (node(n) | node(h) | node(a)) &&
           (!holds(log[n], REMOVE) || holds(log[n] & committed, REMOVE)) ->
    pledger = n; holder = h; against = a; pledgedLog = log[n]; pledgedTerm = term[n]; bound = 1;
    printf("%d pledges to %d against %d\n", n, h, a) }
}

#define next(n, k) ((n + k) % 4)

inline act(n) {
  if
  :: stand(n, node(n) | node(next(n, 1))) :: stand(n, 15 & ~node(next(n, 1)))
  :: stand(n, node(n) | node(next(n, 2))) :: stand(n, 15 & ~node(next(n, 2)))
  :: stand(n, node(n) | node(next(n, 3))) :: stand(n, 15 & ~node(next(n, 3)))
  :: append(n, A) :: append(n, B) :: append(n, C) :: append(n, D)
  :: d_step { has(leading & ~atRest, n) && isMajority(acked[n] | node(n), log[n]) ->
       committed = committed | log[n]; inOwnTerm = inOwnTerm | (log[n] & entry(31, term[n]));
       atRest = atRest | node(n);
       printf("%d commits\n", n); assert(nothingIsLost) }
  :: d_step { has(atRest, n) && !holds(log[n], DATA) && (n != outgoing || !holds(log[n], PROMOTE)) ->
       write(n, ADD << stepsIn(log[n])); printf("%d writes\n", n) }
  :: pledge(n, next(n, 1), next(n, 2)) :: pledge(n, next(n, 2), next(n, 1))
  :: pledge(n, next(n, 1), next(n, 3)) :: pledge(n, next(n, 3), next(n, 1))
  :: pledge(n, next(n, 2), next(n, 3)) :: pledge(n, next(n, 3), next(n, 2))
  :: d_step { bound && n == pledger && isOver(log[n]) -> bound = 0; printf("%d is free\n", n) }
  :: inquire(n, node(holder)) :: inquire(n, 15 & ~node(pledger) & ~node(against))
  fi
}

active proctype Run() {
  d_step { log[A] = NEW_TERM; log[B] = NEW_TERM; log[C] = NEW_TERM }
  if :: outgoing = A :: outgoing = C fi; /* B is like C. */
end:
  do
  :: act(A) :: act(B) :: act(C) :: act(D)
  od
}
