/*
 * Forwarding (journal/forwarding.md).
 *
 * A worker reports its handler's outputs with its progress, and the input's log commits both in one
 * entry. The outputs are numbered there, in the lane's outbox. A leader relays them to the output's
 * lanes, which keep a watermark for each outbox.
 *
 * Messages 0 and 1 are in a parent, and have different sub-keys. Message 2 is in its child, and has
 * the sub-key of 0. Each call may fail, or make one or two outputs for either of two lanes, whatever
 * an earlier call made. Workers and relays may stand still for any time, or lose all that they hold.
 */
#define PARENT 0
#define CHILD 1
#define END(lane) (lane == PARENT -> 2 : 3)

/* A call's result: 0 for none yet, else the lanes of its outputs. */
#define PARKED 4
#define COUNT(result) (result == 3 -> 2 : (result == PARKED -> 0 : 1))
#define LANE_OF(result, i) (result == 3 -> i : result - 1)

byte handled[2] = { 0, 2 };
byte decided[3];      /* the result that was committed */
bool sought;          /* the group has been sought to the end, or deleted */

/* An outbox's entry is 2 * message + output lane. */
typedef Outbox { byte entry[8]; byte length; byte relayed; byte watermark[2] };
Outbox outbox[2];

bool stored[6];
#define OWES(m, to) (decided[m] == 3 || decided[m] == to + 1)
#define PAID(m, to) (stored[2 * m + to] == OWES(m, to))

#ifdef BROKEN_CHILD_GOES_BEFORE_THE_OUTBOX_IS_EMPTY
#define RELEASED (handled[PARENT] == 2)
#else
#define RELEASED (handled[PARENT] == 2 && outbox[PARENT].relayed == outbox[PARENT].length)
#endif

byte i;

inline append(lane, m, result) {
  for (i : 0 .. COUNT(result) - 1) {
    outbox[lane].entry[outbox[lane].length] = 2 * m + LANE_OF(result, i);
    outbox[lane].length++
  }
  i = 0
}

active [2] proctype worker() {
  byte lane, next = 2, result[3];
end:
  do
  :: d_step { !sought -> lane = PARENT; next = handled[lane]; result[0] = 0; result[1] = 0; result[2] = 0 }
  :: d_step { !sought && RELEASED -> lane = CHILD; next = handled[lane]; result[0] = 0; result[1] = 0; result[2] = 0 }
  /* Calls end in any order. One that fails leaves nothing, so it needs no step. */
  :: atomic { lane == PARENT && next == 0 && !result[0] -> if :: result[0] = 1 :: result[0] = 2 :: result[0] = 3 fi }
  :: atomic { lane == PARENT && next <= 1 && !result[1] -> if :: result[1] = 1 :: result[1] = 3 :: result[1] = PARKED fi }
  :: atomic { lane == CHILD && next == 2 && !result[2] -> if :: result[2] = 1 :: result[2] = 2 fi }
#ifdef BROKEN_AN_OVERTAKER_IS_COMMITTED_AT_ONCE
  :: d_step { !sought && lane == PARENT && next == 0 && result[1] == 1 && !decided[1] ->
       decided[1] = 1; append(PARENT, 1, 1) }
#endif
  :: d_step { next < END(lane) && result[next] ->
       if
#ifdef BROKEN_ANY_WORKERS_REPORT_IS_COMMITTED
       :: !sought && outbox[lane].length < 6 ->
#else
       :: !sought && handled[lane] == next ->
#endif
            decided[next] = result[next];
            append(lane, next, result[next]);
            handled[lane] = next + 1
       :: else
       fi;
       next++ }
  od
}

/* Each is a leader of the input's log, or was. */
active [2] proctype relay() {
  byte lane, next, m, to;
end:
  do
  :: d_step { lane = PARENT; next = outbox[lane].relayed }
  :: d_step { lane = CHILD; next = outbox[lane].relayed }
  :: d_step { next < outbox[lane].length ->
       m = outbox[lane].entry[next] / 2;
       to = outbox[lane].entry[next] % 2;
       if
#ifdef BROKEN_NO_WATERMARK
       :: true ->
#else
       :: next >= outbox[lane].watermark[to] ->
#endif
            assert(!stored[2 * m + to]);        /* once */
            assert(m != 2 || PAID(0, to));      /* in its input's order */
            stored[2 * m + to] = true;
            outbox[lane].watermark[to] = next + 1
       :: else
       fi;
       next++; m = 0; to = 0 }
#ifdef BROKEN_A_RELAY_GOES_ON_PAST_AN_UNANSWERED_SEND
  :: d_step { next < outbox[lane].length -> next++ }
#endif
  :: d_step { next > outbox[lane].relayed -> outbox[lane].relayed = next }
  od
}

active proctype operator() {
  d_step {
    sought = true;
#ifdef BROKEN_A_SEEK_DROPS_THE_OUTBOX
    outbox[PARENT].relayed = outbox[PARENT].length
#endif
  }
}

/* Once the outboxes are empty, exactly the outputs of the committed calls are stored. */
#define EMPTY(lane) (outbox[lane].relayed == outbox[lane].length)
#define WHOLE (PAID(0, 0) && PAID(0, 1) && PAID(1, 0) && PAID(1, 1) && PAID(2, 0) && PAID(2, 1))
active proctype judge() {
end:
  atomic { EMPTY(PARENT) && EMPTY(CHILD) && !WHOLE -> assert(false) }
}
