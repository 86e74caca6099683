/*
 * The controller and log 0 go back to before some seals, while log 1 and a node's directory remember
 * them. Both logs go on sealing, and log 0 gives its numbers again. In the end every lane that a log
 * holds is listed, and one lane takes the messages: the one that the directory names.
 *
 * There is one position, so every seal is a move. A lane's ID is its log and its number. The lanes
 * that the controller numbers have number 0, and no two of those have one ID.
 */
#define MOST_SEALS 3
#define LANES 12
#define ABSENT 0
#define OPEN 1
#define SEALED 2
#define sameId(a, b) (a == b || number[a] != 0 && number[a] == number[b] && log[a] == log[b])

bit log[LANES];
byte number[LANES], epoch[LANES], parent[LANES];
byte held[LANES], child[LANES];           /* as its log has it */
byte listed[LANES], listedChild[LANES];   /* as the controller has it */
byte offered[LANES], offeredChild[LANES]; /* as the node has it */
bit idListed[LANES], idHeld[LANES];
byte last[2], lanes = 1, seals, owner, i, j, open, top;
bit merged;

inline index() {
  for (i : 0 .. lanes - 1) {
    idListed[i] = 0; idHeld[i] = 0;
    for (j : 0 .. lanes - 1) {
      idListed[i] = idListed[i] || listed[j] && sameId(i, j);
      idHeld[i] = idHeld[i] || held[j] && sameId(i, j)
    }
    owner = (listed[i] == OPEN -> i : owner)
  }
  i = 0; j = 0; open = 0; top = 0
}

/* Unless exactly one lane is open, all that are become the parents of a new one. */
inline giveOneOwner(anyway) {
  for (i : 0 .. lanes - 1) {
    open = open + (listed[i] == OPEN);
    top = ((listed[i] || offered[i] && merged || i == owner) && epoch[i] > top -> epoch[i] : top)
  }
  if
#ifdef BROKEN_RIVALS_STAY_OPEN
  :: open == 0 || anyway ->
#else
  :: open != 1 || anyway ->
#endif
       for (i : 0 .. lanes - 1) {
         if
         :: listed[i] == OPEN -> listed[i] = SEALED; listedChild[i] = lanes
         :: else
         fi
       }
       log[lanes] = 1; epoch[lanes] = top + 1; listed[lanes] = OPEN; lanes++
  :: else
  fi;
  index()
}

inline move(to) {
  seals++; last[to]++; held[_pid] = SEALED; child[_pid] = lanes; parent[lanes] = _pid;
  log[lanes] = to; number[lanes] = last[to]; epoch[lanes] = epoch[_pid] + 1; held[lanes] = OPEN; lanes++;
  index()
}

#define me _pid
#define isUnused (number[me] == 0 || number[me] > last[log[me]])
#define isAhead(lane) (epoch[lane] > epoch[owner])

active [LANES] proctype Lane() {
end:
  do
  :: d_step { held[me] == OPEN && seals < MOST_SEALS -> move(0) }
  :: d_step { held[me] == OPEN && seals < MOST_SEALS -> move(1) }
  /* Ordinary news of a seal. */
  :: d_step { held[me] == SEALED && listed[me] == OPEN && !idListed[child[me]] ->
       listed[me] = SEALED; listedChild[me] = child[me]; listed[child[me]] = OPEN; index() }
#ifndef BROKEN_NO_BIRTH_IS_RESTORED
  :: d_step { listed[me] && !held[me] && isUnused ->
       held[me] = listed[me]; child[me] = listedChild[me];
       last[log[me]] = (number[me] == 0 -> last[log[me]] : number[me]); index() }
#endif
#ifndef BROKEN_NO_SEAL_IS_RESTORED
  :: d_step { listed[me] == SEALED && held[me] == OPEN -> held[me] = SEALED; child[me] = listedChild[me] }
#endif
#ifndef BROKEN_NO_LANE_REPORTS_ITSELF
  :: d_step { held[me] && !listed[me] && (idListed[me] || !isAhead(me)) ->
       for (i : 0 .. lanes - 1) { listed[i] = (sameId(i, me) -> ABSENT : listed[i]) }
       listed[me] = held[me]; listedChild[me] = child[me]; giveOneOwner(false) }
#endif
#ifndef BROKEN_NO_PARENT_REPORTS_ITS_CHILD
  :: d_step { held[me] == SEALED && listed[me] == SEALED && !idListed[child[me]] && isAhead(child[me]) ->
       listed[child[me]] = OPEN; giveOneOwner(false) }
#endif
#ifndef BROKEN_NO_CHILD_ASKS_ITS_PARENT
  :: d_step { held[me] && !idListed[me] && number[me] != 0 && (held[parent[me]] != SEALED || child[parent[me]] != me) ->
       listed[me] = OPEN; giveOneOwner(false) }
#endif
#ifndef BROKEN_NO_ENDED_LANE_IS_REPORTED
  :: d_step { listed[me] == OPEN && (!idHeld[me] && !isUnused || held[me] == SEALED && idListed[child[me]]) ->
       giveOneOwner(true) }
#endif
  od
}

active proctype Controller() {
  if
  :: log[0] = 0
  :: log[0] = 1
  fi;
  d_step { held[0] = OPEN; listed[0] = OPEN; index() }
  d_step {
    for (i : 0 .. lanes - 1) {
      offered[i] = listed[i]; offeredChild[i] = listedChild[i];
      listed[i] = (i == 0 -> OPEN : ABSENT);
      held[i] = (log[i] == 0 -> listed[i] : held[i])
    }
    last[0] = 0; index()
  }
  if
  :: last[0]++ /* A reservation that is cancelled. */
  :: skip
  fi;
  d_step {
    merged = 1;
    for (i : 0 .. lanes - 1) {
      if
      :: offered[i] > listed[i] && (listed[i] || !idListed[i] && isAhead(i)) ->
           listed[i] = offered[i]; listedChild[i] = offeredChild[i]
      :: else
      fi
    }
    giveOneOwner(false)
  }
  timeout;
  for (i : 0 .. lanes - 1) {
    assert(!held[i] || listed[i]);
    assert((held[i] == OPEN) == (i == owner))
  }
}
