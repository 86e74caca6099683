/*
 * A partitioned copy of a source lane and its child, in two logs. A copier writes a batch to one
 * log at a time, and may stand still for any time, or crash, between any two steps. The parent is
 * retired once it has been copied, and the logs then forget its watermarks, one by one.
 * Messages 1 and 2 are the parent's, and 3 and 4 the child's. Each may belong to either log.
 */
#define PARENT 2
#define MESSAGES 4
#define LANE(message) (message > PARENT)
#define FIRST(message) (message == 1 || message == PARENT + 1)

bit home[MESSAGES + 1];
byte confirmed;       /* the copiers' group's progress */
bool retired;         /* the parent, at the source */
bool stored[MESSAGES + 1];
byte mark[4];         /* by log and source lane: the last message that is covered, or 0 */
bool permit[4];       /* by log and copier */
#define MARK(log, message) mark[2 * log + LANE(message)]

inline store(log, m) {
  if
  :: home[m] == log ->
     assert(!stored[m]);
     assert(m < 2 || home[1] != log || stored[1]);
     assert(m < 3 || home[2] != log || stored[2]);
     assert(m < 4 || home[3] != log || stored[3]);
     stored[m] = true
  :: else
  fi
}

#ifdef BROKEN_NO_PERMIT
#define PERMITTED(log) true
#else
#define PERMITTED(log) permit[2 * log + me]
#endif

#ifdef BROKEN_NO_GAP_CHECK
#define FOLLOWS(log) (!FIRST(from) || PERMITTED(log))
#else
#define FOLLOWS(log) (FIRST(from) -> PERMITTED(log) : MARK(log, from) >= from - 1)
#endif

#ifdef BROKEN_NO_WATERMARK
#define IS_NEW(log, m) true
#else
#define IS_NEW(log, m) (m > MARK(log, m))
#endif

/* A batch is one message of a lane, or both. */
inline write(log) {
  if
  :: FOLLOWS(log) ->
     if :: IS_NEW(log, from) -> store(log, from) :: else fi;
     if :: to > from && IS_NEW(log, to) -> store(log, to) :: else fi;
     if :: to > MARK(log, to) -> MARK(log, to) = to :: else fi;
     answered[log] = true
  :: else
  fi
}

#ifdef BROKEN_ONE_LOG_IS_ENOUGH
#define SAFE (answered[0] || answered[1])
#else
#define SAFE (answered[0] && answered[1])
#endif

proctype copier(bit me) {
  byte from, to;
  bool answered[2];
  bool asked;
end:
  do
  :: atomic {
       from == 0 && confirmed < MESSAGES ->
       from = confirmed + 1;
       if :: to = from :: FIRST(from) -> to = from + 1 fi
     }
#ifdef BROKEN_CHILD_DOES_NOT_WAIT
  :: atomic { from == 0 -> from = PARENT + 1; to = from }
#endif
  :: atomic { from > 0 && !asked -> permit[me] = true }
  :: atomic { from > 0 && !asked -> permit[2 + me] = true }
  :: atomic { from > 0 && !asked && !(from == 1 && retired) -> asked = true }
  :: atomic { asked -> write(0) }
  :: atomic { asked -> write(1) }
  :: atomic { asked && SAFE && to > confirmed -> confirmed = to }
  :: atomic { /* It has finished, or crashes. Its next permit is another. */
       from > 0 ->
       from = 0; to = 0; asked = false; answered[0] = false; answered[1] = false;
       permit[me] = false; permit[2 + me] = false
     }
  od
}

init {
  byte m;
  atomic {
    for (m : 1 .. MESSAGES) { if :: home[m] = 0 :: home[m] = 1 fi };
    run copier(0); run copier(1)
  };
  confirmed >= PARENT;
  retired = true;
  atomic { permit[0] = false; permit[1] = false };
  atomic { permit[2] = false; permit[3] = false };
  mark[0] = 0;
  mark[2] = 0;
  confirmed == MESSAGES;
  assert(stored[1] && stored[2] && stored[3] && stored[4])
}
