/*
 * The gate: promise 3.
 *
 *        /- 1 - 3 -\        A split, a move and a merge, each at any time. A lane gets one message
 *     0 <           > 4     or none. Workers crash and start again from committed progress; a change
 *        \--- 2 ---/        of leader loses uncommitted progress and notices on their way.
 *
 * Always:     a message is handled only once all of its ancestors' have been, and never again after
 *             a descendant's.
 * In the end: every message has been handled.
 */
#define LANES  5
#define FAULTS 2

#define only(l) (1 << (l))
byte parents[LANES]   = { 0, 1, 1, 2, 12 }; /* Sets of lanes, one bit each. */
byte ancestors[LANES] = { 0, 1, 1, 3, 15 };

/* Committed. */
byte sealed;          /* A set of lanes. */
bit length[LANES], progress[LANES];
byte finished;        /* The lanes that the group is done with. */
byte cleared[LANES];  /* The parents that each lane has been told are finished. */

/* Lost in a fault. */
bit handled[LANES];   /* By the lane's worker. */
bit reported[LANES];  /* To the lane's leader. */
byte notices[LANES];  /* On their way to each lane, from these parents. */
byte told[LANES];     /* What those parents' leaders believe they have sent. */

byte everHandled, faults;
hidden byte i;

#define exists(l) ((parents[l] & ~sealed) == 0)

#ifdef BROKEN_ONE_PARENT_IS_ENOUGH
#define released(l) (parents[l] == 0 || cleared[l] != 0)
#else
#define released(l) (cleared[l] == parents[l])
#endif

#if defined(BROKEN_UNCOMMITTED_PROGRESS)
#define readToEnd(l) (reported[l] == length[l])
#elif defined(BROKEN_EMPTY_LANE_NEVER_ENDS)
#define readToEnd(l) (progress[l] == 1)
#else
#define readToEnd(l) (progress[l] == length[l])
#endif

#if defined(BROKEN_PARENT_NEED_NOT_BE_RELEASED)
#define done(l) (sealed & only(l) && readToEnd(l))
#elif defined(BROKEN_PARENT_NEED_NOT_BE_SEALED)
#define done(l) (exists(l) && released(l) && readToEnd(l))
#else
#define done(l) (sealed & only(l) && released(l) && readToEnd(l))
#endif

inline checkParentsFirst(l) {
  for (i : 0 .. LANES - 1) {
    assert((ancestors[l] & only(i)) == 0 || length[i] == 0 || everHandled & only(i));
    assert((ancestors[i] & only(l)) == 0 || (everHandled & only(i)) == 0)
  }
}

inline seal(lanes) {
  sealed = sealed | lanes;
  printf("lanes %d are sealed\n", lanes)
}

#define untold(l) (parents[l] & finished & ~told[l] & ~cleared[l])

active [LANES] proctype Lane() {
end:
  do
  :: d_step { exists(_pid) && (sealed & only(_pid)) == 0 && length[_pid] == 0 ->
       length[_pid] = 1; printf("lane %d gets a message\n", _pid) }
  :: d_step { exists(_pid) && released(_pid) && handled[_pid] < length[_pid] ->
       printf("the message of lane %d is handled\n", _pid);
       checkParentsFirst(_pid);
       handled[_pid] = 1; everHandled = everHandled | only(_pid) }
  :: d_step { reported[_pid] < handled[_pid] -> reported[_pid] = 1 }
  :: d_step { progress[_pid] < reported[_pid] -> progress[_pid] = 1 }
  :: d_step { done(_pid) && (finished & only(_pid)) == 0 ->
       finished = finished | only(_pid); printf("lane %d is finished\n", _pid) }

  /* A parent's leader tells the child's log, until that has committed the fact. */
  :: d_step { untold(_pid) -> notices[_pid] = notices[_pid] | untold(_pid); told[_pid] = notices[_pid] }
  :: d_step { notices[_pid] && exists(_pid) ->
       cleared[_pid] = cleared[_pid] | notices[_pid]; notices[_pid] = 0 }

  :: d_step { faults < FAULTS && handled[_pid] > progress[_pid] ->
       printf("lane %d loses its worker and its leader\n", _pid);
       faults++; handled[_pid] = 0; reported[_pid] = 0 }
  :: d_step { faults < FAULTS && notices[_pid] ->
       printf("a notice to lane %d is lost\n", _pid);
#ifndef BROKEN_NOTICE_SENT_ONCE
       told[_pid] = 0;
#endif
       faults++; notices[_pid] = 0 }
  od
}

active proctype Lineage() {
  d_step { seal(only(0)) }
  d_step { seal(only(1)) }
  d_step { seal(only(2) | only(3)) }
  timeout;
  d_step { for (i : 0 .. LANES - 1) { assert(progress[i] == length[i]) } }
}
