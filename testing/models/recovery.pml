/*
 * The controller restarts, and may have lost its last changes. No ID that a log has committed is
 * ever given another meaning, and the controller's doubt ends though that log may stay stopped.
 *
 * A catalog is a list of topics, as the digits of a number in base 4. A topic's place is its ID.
 * Node 0 may go back with the controller. Node 2 may be gone for good, and is then drained.
 */
#define MOST_TOPICS 2
#define MOST_FAULTS 2
#define NOBODY 3
#define extends(a, b) ((b) == 0 || (a) == (b) || (a) / 4 == (b))
#define size(a) ((a) == 0 -> 0 : ((a) < 4 -> 1 : 2))
#define copy(to, from) to.catalog = from.catalog; to.restarted = from.restarted
#define differs(a, b) (a.catalog != b.catalog || a.restarted != b.restarted)
/* The terms of a history show whether one directory follows on from another. */
#define follows(a, b) \
  (a.restarted == b.restarted -> extends(a.catalog, b.catalog) : (a.restarted && extends(kept, b.catalog)))

typedef Directory { byte catalog; bit restarted }

Directory controller, memory[3], saved[3];
byte kept;        /* the controller's catalog just after its restart */
byte replica[3];  /* the last catalog in each replica's log */
byte committed, topics, faults, leader;
bit inDoubt, heard[3], led, stopped, gone, rolledBack;

#ifdef BROKEN_WAITS_FOR_A_LEADER
#define reported (led && heard[0] + heard[1] + heard[2] >= 2)
#elif defined(BROKEN_ANY_MAJORITY_SPEAKS_FOR_THE_LOG)
#define reported (heard[0] + heard[1] + heard[2] >= 2)
#else
#define reported (led && heard[0] + heard[1] + heard[2] >= 2 || heard[0] && heard[1] && (heard[2] || gone))
#endif

#ifdef BROKEN_GIVES_IDS_IN_DOUBT
#define mayGiveId true
#else
#define mayGiveId (!inDoubt)
#endif

#ifdef BROKEN_LEADER_ADOPTS_UNSAVED
#define adoptable memory
#else
#define adoptable saved
#endif

#ifdef BROKEN_FOLLOWER_TAKES_UNSAVED
#define mayTake true
#else
#define mayTake extends(saved[n].catalog, adoptable[leader].catalog)
#endif

#ifdef BROKEN_HEARD_BEFORE_IT_SAVES_THE_RESTART
#define mayReport follows(controller, memory[n])
#else
#define mayReport saved[n].restarted
#endif

/* A log that has lost two disks is outside the promise. */
inline check() {
  assert(gone && rolledBack || extends(committed, controller.catalog) || extends(controller.catalog, committed))
}

#define n _pid
#define runs (n != 2 || !gone)
#define learns(from) (runs && differs(from, memory[n]) && follows(from, memory[n]))

active [3] proctype Node() {
end:
  do
  :: d_step { learns(controller) -> copy(memory[n], controller) }
  :: d_step { !gone && learns(memory[2]) -> copy(memory[n], memory[2]) }
  :: d_step { learns(memory[1]) -> copy(memory[n], memory[1]) }
  :: d_step { runs && differs(saved[n], memory[n]) -> copy(saved[n], memory[n]) }
  :: d_step { runs && faults < MOST_FAULTS -> faults++; copy(memory[n], saved[n]); leader = NOBODY }
  :: d_step { runs && !stopped && leader == NOBODY && extends(replica[n], committed) -> leader = n }
  :: d_step { leader == n && size(adoptable[n].catalog) > size(replica[n]) -> replica[n] = adoptable[n].catalog }
  :: d_step { runs && leader != NOBODY && replica[n] != replica[leader] && mayTake ->
       replica[n] = replica[leader]; committed = replica[n]; check() }
  :: d_step { runs && inDoubt && mayReport && (!heard[n] || leader == n && !led) ->
       heard[n] = 1; led = led || leader == n }
  /* It offers its directory, and gives way once the controller has all of it. */
  :: d_step { runs && controller.catalog != memory[n].catalog && extends(memory[n].catalog, controller.catalog) ->
       controller.catalog = memory[n].catalog }
  :: d_step { runs && controller.restarted && !memory[n].restarted && extends(controller.catalog, memory[n].catalog) ->
       copy(memory[n], controller) }
  od
}

inline restart(left) {
  kept = left; controller.catalog = kept; controller.restarted = 1; inDoubt = 1
}

active proctype Controller() {
  do
  :: d_step { mayGiveId && topics < MOST_TOPICS ->
       topics++; controller.catalog = 4 * controller.catalog + topics; check() }
  :: d_step { !controller.restarted -> restart(controller.catalog) }
  :: d_step { !controller.restarted -> restart(controller.catalog / 4) }
  :: d_step { !controller.restarted ->
       restart(0); rolledBack = 1; leader = NOBODY; memory[0].catalog = 0; saved[0].catalog = 0; replica[0] = 0 }
  :: d_step { inDoubt && reported -> inDoubt = 0 }
  :: d_step { !stopped && faults < MOST_FAULTS -> faults++; stopped = 1; leader = NOBODY }
  :: d_step { !gone && faults < MOST_FAULTS -> faults++; gone = 1; leader = NOBODY }
  :: timeout -> assert(!inDoubt); break
  od
}
