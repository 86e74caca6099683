/*
 * The gate: promise 3.
 *
 *        /- 1 - 3 -\        A split, a move and a merge, each at any time. A lane gets one message
 *     0 <           > 4     or none. Workers crash and start again from committed progress; a change
 *        \--- 2 ---/        of leader loses all that is not committed.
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
byte sealed; /* A set of lanes. */
bit length[LANES], progress[LANES];
bit releaseRecorded[LANES];

/* Lost in a fault. */
bit handled[LANES];   /* By the lane's worker. */
bit reported[LANES];  /* To the lane's leader. */
byte asked[LANES];    /* The parents that hold a question from each lane. */
byte answered[LANES]; /* The parents whose answers are on their way to it. */
byte cleared[LANES];  /* The parents that its leader knows to be finished. */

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

#ifdef BROKEN_PARENT_NEED_NOT_BE_RELEASED
#define done(l) (sealed & only(l) && readToEnd(l))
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

#define awaited(l) (parents[l] & ~(asked[l] | answered[l] | cleared[l]))

inline answer(parent) {
  d_step { asked[_pid] & only(parent) && done(parent) ->
    printf("lane %d tells lane %d that it is finished\n", parent, _pid);
    asked[_pid] = asked[_pid] & ~only(parent); answered[_pid] = answered[_pid] | only(parent) }
}

#ifdef BROKEN_ASKS_ONLY_ONCE
byte everAsked;
#define mayAsk(l) ((everAsked & only(l)) == 0)
#define noteAsked(l) everAsked = everAsked | only(l)
#else
#define mayAsk(l) true
#define noteAsked(l) skip
#endif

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

  /* The child's leader asks until it hears. It delivers at once, and records the release later. */
  :: d_step { exists(_pid) && awaited(_pid) && mayAsk(_pid) ->
       asked[_pid] = asked[_pid] | awaited(_pid); noteAsked(_pid) }
  :: answer(0) :: answer(1) :: answer(2) :: answer(3)
  :: d_step { answered[_pid] -> cleared[_pid] = cleared[_pid] | answered[_pid]; answered[_pid] = 0 }
  :: d_step { parents[_pid] && released(_pid) && !releaseRecorded[_pid] -> releaseRecorded[_pid] = 1 }

  :: d_step { faults < FAULTS && exists(_pid) ->
       printf("lane %d loses its worker and its leader\n", _pid);
       handled[_pid] = progress[_pid]; reported[_pid] = progress[_pid];
       cleared[_pid] = (releaseRecorded[_pid] -> cleared[_pid] : 0);
       faults++ }
  :: d_step { faults < FAULTS && (asked[_pid] || answered[_pid]) ->
       printf("what lane %d asked is lost\n", _pid);
       asked[_pid] = 0; answered[_pid] = 0; faults++ }
  od
}

active proctype Lineage() {
  d_step { seal(only(0)) }
  d_step { seal(only(1)) }
  d_step { seal(only(2) | only(3)) }
  timeout;
  d_step { for (i : 0 .. LANES - 1) { assert(progress[i] == length[i]) } }
}
