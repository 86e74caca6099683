/*
 * Replacing a replica: promises 1 and 5, while a log's voters go from A, B, C to A, B, D.
 *
 * A leads, and D is a learner that has caught up. C and D share a zone. Anyone may be elected at any
 * step, and a deposed leader need not know it. The controller may give up on D at any step, and
 * leaders need not know that either. Then one node or one zone is lost for good.
 *
 * A log is a set of entries, one bit each, ordered by term and then by index. Comparing two logs as
 * numbers is then Raft's own comparison of their last entries. An election is one step.
 *
 * Always: a leader has all that was committed in earlier terms.
 * At the end: the survivors have a leader that has committed its whole log. For the loss of a zone,
 * or of a node after a replica was deleted, that is required only if nothing else had failed.
 *
 * BROKEN_REMOVES_FIRST is the other design, which passes through two voters and not four.
 */
#define TERMS 3 /* One more is allowed after the loss. */

#define A 0
#define B 1
#define C 2
#define D 3
#define node(n)    (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define size(set)  (has(set, A) + has(set, B) + has(set, C) + has(set, D))

/* The entries that a leader may write, in this order, as they are in term 1. */
#define NEW_TERM    1
#define FIRST_STEP  2
#define DATA        4
#define SECOND_STEP 8
#define entry(kind, t) ((kind) << (4 * ((t) - 1)))
#define holds(l, kind) (((l) & ((kind) * 69905)) != 0) /* 0x11111: in any term. */

#ifdef BROKEN_REMOVES_FIRST
#define REMOVE  FIRST_STEP
#define PROMOTE SECOND_STEP
#else
#define PROMOTE FIRST_STEP
#define REMOVE  SECOND_STEP
#endif

#define voters(l) (3 | (holds(l, REMOVE) -> 0 : node(C)) | (holds(l, PROMOTE) -> node(D) : 0))
#define isMajority(set, l) (2 * size((set) & voters(l)) > size(voters(l)))

int log[4] = NEW_TERM;
int committed = NEW_TERM; /* Only those committed in their own term, each with all before it. */
byte term[4] = 1;
byte latest = 1;          /* The highest term that anyone has won. */
byte leading = node(A);
byte atRest = node(A);    /* The leaders that have committed their whole log. */
byte withholding;         /* The leaders whose promotion D has yet to acknowledge. */
byte acked[4];            /* For each leader, the followers that have acknowledged its last entry. */
byte listed = 15;         /* The replicas that the directory wants, or has been told are voters. */
bit reported;             /* Whether it has been told of the new voters. */
byte deleted, lost;
bit reelected;

#define isUp(n) (!has(deleted | lost, n))

inline checkLeader(n) {
  assert(!has(leading, n) || (committed & (entry(NEW_TERM, term[n]) - 1) & ~log[n]) == 0)
}

inline checkCommitted() { checkLeader(A); checkLeader(B); checkLeader(C); checkLeader(D) }

inline follow(n, t) {
  term[n] = t; acked[n] = 0;
  leading = leading & ~node(n); atRest = atRest & ~node(n); withholding = withholding & ~node(n)
}

inline write(n, kind) {
  log[n] = log[n] | entry(kind, term[n]); acked[n] = 0; atRest = atRest & ~node(n)
}

/* Elections. */

#define grants(v, n) (isUp(v) && log[v] <= log[n] -> node(v) : 0)
#define willing(n)   (grants(A, n) | grants(B, n) | grants(C, n) | grants(D, n))
#define canWin(n, set) \
  (has(set, n) && has(voters(log[n]), n) && ((set) & ~willing(n)) == 0 && isMajority(set, log[n]))

inline vote(v, set) { if :: has(set, v) -> follow(v, latest) :: else fi }

inline win(n, set) {
  latest++;
  vote(A, set); vote(B, set); vote(C, set); vote(D, set);
  leading = leading | node(n); write(n, NEW_TERM);
  printf("%d leads term %d\n", n, latest);
  checkCommitted()
}

/* One replica's vote may be missing. */
inline stand(n, absent) {
  d_step { !lost && latest < TERMS && canWin(n, willing(n) & ~(absent)) ->
    ballots = willing(n) & ~(absent); win(n, ballots); ballots = 0 }
}

/* Replication. */

#if defined(BROKEN_REMOVES_FIRST) || defined(BROKEN_PROMOTION_SENT_TO_ALL)
#define withholds(n) 0
#else
#define withholds(n) node(n)
#endif

/* A learner with a newer log than any voter's could neither stand nor vote for the others. */
#ifdef BROKEN_LEARNER_RUNS_AHEAD
#define mayReceive(n, f) (has(voters(log[n]), f) || f == D)
#else
#define mayReceive(n, f) (has(voters(log[n]), f) || f == D && (committed & entry(NEW_TERM, term[n])))
#endif

inline append(n, f) {
  d_step { has(leading, n) && isUp(n) && isUp(f) && !has(acked[n], f) && term[f] <= term[n] &&
           mayReceive(n, f) && (f == D || !has(withholding, n)) && f != n ->
    follow(f, term[n]); log[f] = log[n]; acked[n] = acked[n] | node(f);
    if :: f == D -> withholding = withholding & ~node(n) :: else fi;
    printf("%d acknowledges the log of %d\n", f, n) }
}

#define copies(n) (acked[n] | node(n))
#ifdef BROKEN_FOUR_COMMIT_ON_TWO /* MicroRaft's own rule, once the four are committed. */
#define mayCommit(n) (isMajority(copies(n), log[n]) || \
                      voters(log[n]) == 15 && holds(committed, PROMOTE) && size(copies(n)) == 2)
#else
#define mayCommit(n) isMajority(copies(n), log[n])
#endif

/* In its own term, a leader that has sent its promotion to no voter may take it back. */
inline stepDown(n) {
#ifndef BROKEN_PROMOTION_IS_KEPT
  if :: has(withholding, n) -> log[n] = log[n] & ~entry(PROMOTE, term[n]) :: else fi;
#endif
  follow(n, term[n])
}

/* C hands the lead over, rather than remove itself. */
#define mayChange(n) (has(atRest, n) && isUp(n) && n != C)
#define isHalfway(n) (holds(log[n], FIRST_STEP) && !holds(log[n], SECOND_STEP))

#ifdef BROKEN_REPORTS_UNCOMMITTED
#define mayReport(n) (has(leading, n) && isUp(n))
#else
#define mayReport(n) (has(atRest, n) && isUp(n))
#endif

inline act(n) {
  if
  :: stand(n, 0) :: stand(n, 1) :: stand(n, 2) :: stand(n, 4) :: stand(n, 8)
  :: stand(n, 9) :: stand(n, 10) :: stand(n, 12) :: stand(n, 5) :: stand(n, 6)
  :: append(n, A) :: append(n, B) :: append(n, C) :: append(n, D)
  :: d_step { has(leading & ~atRest, n) && isUp(n) && mayCommit(n) ->
       committed = committed | (log[n] & entry(15, term[n])); atRest = atRest | node(n);
       printf("%d commits\n", n); checkCommitted() }
  :: d_step { mayChange(n) && !holds(log[n], FIRST_STEP) && !lost ->
       write(n, FIRST_STEP); withholding = withholding | withholds(n);
       printf("%d writes the first step\n", n) }
#ifdef BROKEN_DATA_BETWEEN_STEPS
  :: d_step { mayChange(n) && isHalfway(n) && !holds(log[n], DATA) -> write(n, DATA) }
#endif
  :: d_step { mayChange(n) && isHalfway(n) ->
       write(n, SECOND_STEP); printf("%d writes the second step\n", n) }
  /* A leader times out, or resumes as in resume.pml; or it hears of a later term. */
  :: d_step { has(leading, n) && !lost -> stepDown(n); reelected = 1 }
  :: d_step { has(withholding, n) && !lost && term[n] < latest -> follow(n, latest) }
  :: d_step { mayReport(n) && holds(log[n], SECOND_STEP) && !reported && !lost ->
       reported = 1; listed = voters(log[n]); printf("%d reports its voters\n", n) }
  fi
}

/* The controller, and the nodes that delete what it no longer lists. */

#ifdef BROKEN_DELETES_WHATEVER_IS_UNLISTED
#define mayDelete(n) (!has(listed, n))
#else
#define mayDelete(n) (!has(listed, n) && (!has(voters(log[n]), n) || reported))
#endif

inline delete(n) {
  d_step { !lost && !has(deleted, n) && mayDelete(n) ->
    deleted = deleted | node(n); follow(n, term[n]); printf("%d is deleted\n", n) }
}

inline lose(set, allowed) {
  d_step { !lost && (allowed) -> lost = set; reelected = 0; printf("lost: nodes with the bits of %d\n", set) }
}

#define nothingFailed (latest == 1 && !reelected)
#define mayLoseNode   (nothingFailed || !has(deleted, D))
#define isServing(n)  (has(atRest, n) && isUp(n) && term[n] == latest && \
                       isMajority(15 & ~(deleted | lost), log[n]))
#define recovered     (isServing(A) || isServing(B) || isServing(C) || isServing(D))

inline standLast(n) {
  d_step { canWin(n, willing(n)) -> ballots = willing(n); win(n, ballots); ballots = 0 }
}

active proctype Run() {
  byte ballots;
  do
  :: act(A) :: act(B) :: act(C) :: act(D)
  :: d_step { !lost && !reported && has(listed, D) ->
       listed = listed & ~node(D); printf("the controller gives up on 3\n") }
  :: delete(C) :: delete(D)
  :: lose(node(A), mayLoseNode) :: lose(node(B), mayLoseNode)
  :: lose(node(C), mayLoseNode) :: lose(node(D), mayLoseNode)
#ifndef BROKEN_REMOVES_FIRST /* One node is enough to stop that design. */
  :: lose(node(C) | node(D), nothingFailed)
#endif
  /* When nothing more can happen, leaders that are stuck step down, and there is one election. */
  :: timeout ->
     if
     :: !lost || recovered -> break
     :: else ->
        d_step { assert(!reelected); reelected = 1; stepDown(A); stepDown(B); stepDown(C); stepDown(D) }
        if
        :: standLast(A) :: standLast(B) :: standLast(C) :: standLast(D)
        :: else -> assert(false)
        fi
     fi
  od
}
