/*
 * The rule for restarted replicas: promise 1, when a disk comes back old or empty.
 *
 * Three replicas run Raft. Any may restart, and replica 0 may come back with any earlier state of
 * its disk, unawares. Or else replicas 0 and 1 may both come back empty, and know it: then the log
 * may stop, but must not reopen from one copy.
 *
 * Messages may be late, repeated or lost, and outlive the process that sent them.
 *
 * A leader writes one entry, so a log is a set of terms, one bit each. Comparing two logs as
 * numbers is then Raft's own comparison of their last entries.
 *
 * Always: a term has one leader, whose log holds all that was committed in earlier terms.
 */
#define TERMS       3
#define CANDIDACIES 3
#define RESTARTS    2
#define EVENTS      4 /* Terms and restarts, together. */

#define NOBODY 3
#define entry(t) (1 << (t))

mtype = { WAITING, FOLLOWER, CANDIDATE, LEADER };

typedef Replica {
  mtype role = FOLLOWER;
  byte term, votedFor = NOBODY, log; /* On disk. */
  bit lost;                          /* On disk: it was found empty, and has not caught up. */
  byte life;                         /* A nonce, drawn afresh at each start. */
  bit unsynced;                      /* A leader sends its entry while it is still syncing it. */
  byte heard;                        /* Which of the others have answered since the restart. */
  byte heardTerm, floor              /* The highest term and last entry in their answers. */
}

/* Every message ever sent in a term. */
typedef Term {
  byte asking[3]; /* For each candidate, 1 + the log that it stands on. */
  byte askingLife[3]; /* And the life in which it asked. */
  byte granted[3]; /* 1 + the life of the request that another replica has voted for. */
  byte appended;  /* The leader's log. */
  byte acked;     /* The followers that have acknowledged it. */
  bit inBackup    /* Whether replica 0 has ever held that log. */
}

Replica replica[3];
Term sent[TERMS + 1];
byte committed; /* A set of terms, like a log. */
byte latest;    /* The highest term that anyone has stood in. */
byte candidacies, restarts;
bit rolledBack, secondEmptied; /* One excludes the other: nothing can notice that pair of faults. */
hidden byte i;

#define mayRestart (restarts < RESTARTS && latest + restarts < EVENTS)
#define me       replica[_pid]
#define other(n) ((_pid + n) % 3)
#define synced(r) (r.unsynced -> r.log & ~entry(r.term) : r.log)

inline checkCommitted() {
  for (i : 1 .. TERMS) {
    assert(sent[i].appended == 0 || (committed & (entry(i) - 1) & ~sent[i].appended) == 0)
  }
  skip /* A d_step may not end in a loop. */
}

inline enter(newer) {
  if
  :: newer > me.term -> me.term = newer; me.votedFor = NOBODY; me.role = FOLLOWER; me.unsynced = 0
  :: else
  fi
}

#ifdef BROKEN_STANDS_BEHIND_FLOOR
#define mayStand true
#else
#define mayStand (me.log >= me.floor)
#endif

#ifdef BROKEN_VOTES_BEHIND_FLOOR
#define fit(theirs) (theirs >= me.log)
#else
#define fit(theirs) (theirs >= me.log && theirs >= me.floor)
#endif

#ifdef BROKEN_ONE_ANSWER_IS_ENOUGH
#define heardEnough (me.heard != 0)
#else
#define heardEnough (me.heard == 3)
#endif

/*
 * A leader may hold an acknowledgement from before the restart for an entry that it has yet to
 * sync. Its answer must cover that entry, so it is sent only after the sync.
 */
#ifdef BROKEN_ANSWER_OMITS_UNSYNCED
#define mayAnswer(r) true
#else
#define mayAnswer(r) (!r.unsynced)
#endif

/* An entry may have been on two disks alone, so one that lost data is no witness for another. */
#ifdef BROKEN_TWO_EMPTY_DISKS_AGREE
#define counts(r) true
#else
#define counts(r) (!(me.lost && r.lost))
#endif

#define higher(a, b) (a > b -> a : b)

inline hear(n) {
  d_step { me.role == WAITING && (me.heard & n) == 0 && mayAnswer(replica[other(n)]) &&
           counts(replica[other(n)]) ->
    me.heard = me.heard | n;
    me.heardTerm = higher(me.heardTerm, replica[other(n)].term);
    me.floor = higher(me.floor, synced(replica[other(n)]));
    printf("%d hears from %d: term %d, floor %d\n", _pid, other(n), me.heardTerm, me.floor) }
}

inline vote(t, c) {
  d_step { me.role != WAITING && sent[t].asking[c] && fit(sent[t].asking[c] - 1) &&
           (t > me.term || t == me.term && me.votedFor == NOBODY) ->
    enter(t); me.votedFor = c; sent[t].granted[c] = 1 + sent[t].askingLife[c];
    printf("%d votes for %d in term %d\n", _pid, c, t) }
}

inline restart() {
  restarts++; me.life++;
  me.log = synced(me); me.unsynced = 0;
  me.role = WAITING; me.heard = 0; me.heardTerm = 0; me.floor = 0;
  printf("%d restarts\n", _pid)
}

inline rollBack(t, oldLog) {
  me.term = t; me.votedFor = NOBODY; me.log = oldLog;
  printf("  with its disk of term %d\n", t)
}

inline checkCaughtUp() {
  if
  :: me.log >= me.floor -> me.floor = 0; me.lost = 0
  :: else
  fi
}

inline inTerm(t) {
  if
  :: d_step { me.role != WAITING && t > me.term && t <= latest + 1 && t + restarts <= EVENTS && mayStand &&
              candidacies < CANDIDACIES ->
       candidacies++; latest = higher(latest, t);
       enter(t); me.role = CANDIDATE; me.votedFor = _pid;
       sent[t].asking[_pid] = 1 + me.log; sent[t].askingLife[_pid] = me.life;
       printf("%d stands in term %d\n", _pid, t) }
  :: vote(t, other(1))
  :: vote(t, other(2))
  :: d_step { me.role != WAITING && t >= me.term && sent[t].appended && me.log != sent[t].appended ->
       enter(t); me.role = FOLLOWER; me.log = sent[t].appended;
       sent[t].acked = sent[t].acked | 1 << _pid; sent[t].inBackup = sent[t].inBackup || _pid == 0;
       checkCaughtUp();
       printf("%d acknowledges the entry of term %d\n", _pid, t) }
  :: d_step { _pid == 0 && mayRestart && t <= me.term && sent[t].inBackup && !secondEmptied ->
       restart(); rollBack(t, sent[t].appended); me.lost = 0; rolledBack = 1 }
  fi
}

/* A replica that has forgotten a candidacy may stand in that term again. */
#ifdef BROKEN_VOTE_OUTLIVES_CANDIDATE
#define elected sent[me.term].granted[_pid]
#else
#define elected (sent[me.term].granted[_pid] == 1 + me.life)
#endif

#define onTwoDisks (sent[me.term].acked == (7 & ~(1 << _pid)) || sent[me.term].acked && !me.unsynced)

active [3] proctype Run() {
end:
  do
  /* Raft. All but appends wait for the sync. A leader counts its own copy only once synced. */
  :: d_step { me.role == CANDIDATE && elected ->
       printf("%d leads term %d\n", _pid, me.term);
       assert(sent[me.term].appended == 0);
       me.role = LEADER; me.log = me.log | entry(me.term); me.unsynced = 1;
       sent[me.term].appended = me.log; sent[me.term].inBackup = _pid == 0;
       checkCommitted() }
  :: d_step { me.unsynced -> me.unsynced = 0 }
  :: d_step { me.role == LEADER && onTwoDisks &&
              (committed & entry(me.term)) == 0 ->
       printf("%d commits the entry of term %d\n", _pid, me.term);
       committed = committed | entry(me.term); checkCommitted() }
  :: inTerm(1)
  :: inTerm(2)
  :: inTerm(3)

  /* Faults. Rolling back to a later state than the empty one is in inTerm. */
  :: d_step { mayRestart -> restart() }
  :: d_step { mayRestart && _pid == 0 && !secondEmptied ->
       restart(); rollBack(0, 0); me.lost = 0; rolledBack = 1 }
  :: d_step { mayRestart && (_pid == 0 || _pid == 1 && !rolledBack) ->
       restart(); rollBack(0, 0); me.lost = 1; secondEmptied = secondEmptied || _pid == 1 }

  /* The rule. A replica that is itself waiting still answers, or a full restart would never end. */
  :: hear(1)
  :: hear(2)
  :: d_step { me.role == WAITING && heardEnough ->
#ifndef BROKEN_KEEPS_OWN_TERM
       me.term = higher(me.term, me.heardTerm);
#endif
#ifdef BROKEN_VOTES_AGAIN_IN_TERM
       me.votedFor = NOBODY;
#else
       me.votedFor = _pid;
#endif
       checkCaughtUp();
       me.role = FOLLOWER; me.heard = 0; me.heardTerm = 0 }
  od
}
