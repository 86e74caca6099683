/*
 * The fence, when a node's logs run on loops of their own and hear of it late: promise 1.
 *
 * Replica A has two disks, each under a node. A node and its log talk through two queues, and the
 * node puts its incarnation on a frame only as it sends it. The controller admits TWIN in place of
 * OWN, which then takes a later incarnation, and is admitted again. One witness stands for the
 * other voters. Its node drops what any incarnation but the last that it knows has sent, and queues
 * the rest for its log. Its own disk may be replaced too. Any frame may be lost.
 *
 * An act is a vote or an acknowledgement, and has a bit of its own. A disk knows of its own acts,
 * and of those in the testimony on which it joined. There are no epochs here, so the fence stands
 * alone: rejoin.pml has those.
 *
 * Always: the witness counts an act only from a disk that knew of all those counted before. And no
 * inquiry ends on the word of a witness's old disk, once the log has answered the new one.
 */
#define MOST_ACTS 2

#define OWN 0
#define TWIN 1

mtype = { ACT, INQUIRE, TESTIMONY, NEW_WITNESS, DISTRUST, FORGET, OTHER_FENCE, HEARD };

typedef Disk {
  /* Its node's. */
  byte incarnation, unheard;
  /* Its log's. */
  bit joined, nonce, testified, hasAnsweredNewWitness;
  byte knows
}

Disk disk[2];
chan toLog[2] = [2] of { mtype, bit, byte };
chan toNode[2] = [2] of { mtype, byte, byte };
chan toWitness = [1] of { mtype, byte, byte, byte, bit };
chan toWitnessLog = [2] of { mtype, byte, byte, bit };
chan fromWitness = [1] of { bit, byte, bit };

byte admitted = 1, knownToWitness = 1, counted, acts;
bit isWitnessReplaced, hasOtherFence, isSwitching;

#define me disk[d]
#define forgetLocals kind = 0; x = 0; y = 0; z = 0; n = 0; from = 0

/* The log's loop. */

inline hear(d) {
  if
  :: kind == TESTIMONY && !me.joined && n == me.nonce -> me.testified = 1; me.knows = me.knows | x
  :: kind == NEW_WITNESS -> me.hasAnsweredNewWitness = 1
  :: kind == FORGET -> me.testified = 0
  :: kind == OTHER_FENCE -> toNode[d] ! HEARD, 0, 0
  :: kind == DISTRUST ->
     toNode[d] ! HEARD, 0, 0; me.joined = 0; me.testified = 0; me.nonce = 1;
     printf("log %d hears of its fence\n", d)
  :: else
  fi;
  forgetLocals
}

inline runLog(d) {
  if
  :: d_step { me.joined && acts < MOST_ACTS && nfull(toNode[d]) ->
       toNode[d] ! ACT, me.knows, 1 << acts; me.knows = me.knows | 1 << acts; acts++;
       printf("log %d acts\n", d) }
  :: d_step { !me.joined && !me.testified && empty(toNode[d]) -> toNode[d] ! INQUIRE, me.nonce, 0 }
  :: d_step { !me.joined && me.testified ->
       printf("log %d joins\n", d); assert(!me.hasAnsweredNewWitness); me.joined = 1 }
  :: d_step { nempty(toLog[d]) && nfull(toNode[d]) -> toLog[d] ? kind, n, x; hear(d) }
#ifdef BROKEN_FRAMES_OVERTAKE_FENCES
  :: d_step { toLog[d] ?? [NEW_WITNESS, 0, 0] -> toLog[d] ?? NEW_WITNESS, 0, 0; kind = NEW_WITNESS; hear(d) }
#endif
  fi
}

/* The node's loop. */

#ifdef BROKEN_LATE_FRAMES_ARE_SENT
#define maySend(d) true
#else
#define maySend(d) (me.unheard == 0)
#endif

inline passOn(d) {
  d_step { nempty(toNode[d]) -> toNode[d] ? kind, x, y;
    if
#ifdef BROKEN_ONE_ANSWER_SERVES_TWO_FENCES
    :: kind == HEARD -> me.unheard = 0
#else
    :: kind == HEARD -> me.unheard--
#endif
    :: kind != HEARD && maySend(d) && len(toWitness) == 0 -> toWitness ! kind, me.incarnation, x, y, d
    :: else
    fi;
    forgetLocals }
}

inline fence(d, which) { me.unheard++; toLog[d] ! which, 0, 0 }

inline runOwnNode() {
  if
#ifdef BROKEN_INCARNATION_AWAITS_THE_LOGS
  /* The last step may come late, since the node's other loops must answer too. */
  :: d_step { admitted == 2 && disk[OWN].incarnation == 1 && !isSwitching && nfull(toLog[OWN]) ->
       isSwitching = 1; fence(OWN, DISTRUST) }
  :: d_step { isSwitching && disk[OWN].unheard == 0 -> isSwitching = 0; disk[OWN].incarnation = 3 }
#else
  :: d_step { admitted == 2 && disk[OWN].incarnation == 1 && nfull(toLog[OWN]) ->
       fence(OWN, DISTRUST); disk[OWN].incarnation = 3; printf("node 0 takes a new incarnation\n") }
#endif
  /* Another replica on that loop is closed. */
  :: d_step { !hasOtherFence && nfull(toLog[OWN]) -> hasOtherFence = 1; fence(OWN, OTHER_FENCE) }
  fi
}

/* The witness. */

inline judge() {
  if
  :: kind == ACT -> printf("the witness counts an act of %d\n", from);
     assert((counted & ~x) == 0); counted = counted | y
  :: kind == INQUIRE && len(fromWitness) == 0 -> fromWitness ! x, counted, from;
     printf("the witness testifies to %d\n", from)
  :: else
  fi;
  forgetLocals
}

inline runWitness() {
  if
  :: d_step { knownToWitness < admitted -> knownToWitness = admitted }
  :: d_step { nempty(toWitness) -> toWitness ? kind, z, x, y, from;
       if
       :: z == knownToWitness && len(toWitnessLog) < 2 -> toWitnessLog ! kind, x, y, from
       :: else
       fi;
       forgetLocals }
  :: d_step { nempty(toWitnessLog) -> toWitnessLog ? kind, x, y, from; judge() }
#ifdef BROKEN_INQUIRIES_OVERTAKE_FRAMES
  :: d_step { toWitnessLog ?? [INQUIRE, x, y, from] ->
       toWitnessLog ?? INQUIRE, x, y, from; kind = INQUIRE; judge() }
#endif
  :: d_step { nempty(fromWitness) -> fromWitness ? n, x, from;
       if
       :: len(toLog[from]) < 2 && !(isWitnessReplaced && from == TWIN) -> toLog[from] ! TESTIMONY, n, x
       :: else
       fi;
       forgetLocals }
  fi
}

active proctype Run() {
  mtype kind;
  byte x, y, z;
  bit n, from;
  d_step { disk[OWN].incarnation = 1; disk[OWN].joined = 1; disk[TWIN].incarnation = 2 }
end:
  do
  :: runLog(OWN) :: runLog(TWIN) :: passOn(OWN) :: passOn(TWIN) :: runOwnNode() :: runWitness()
  :: d_step { admitted == 1 || (admitted == 2 && disk[OWN].incarnation == 3) ->
       admitted++; printf("incarnation %d is admitted\n", admitted) }
  /* TWIN's node hears that the witness has a new disk, which then inquires. */
  :: d_step { !isWitnessReplaced && empty(toLog[TWIN]) ->
       isWitnessReplaced = 1; toLog[TWIN] ! FORGET, 0, 0; toLog[TWIN] ! NEW_WITNESS, 0, 0 }
  od
}
