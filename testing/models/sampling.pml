/*
 * Promise 2 when a worker reports to only some nodes: no sub-key is in two calls at once.
 *
 * A worker is in a long call on a slice of one log. Meanwhile the log's replicas are replaced, its
 * leader changes, nodes fail, and the group may be sought. A leader gives the slice away, and lets
 * a sought group start, only once it has waited out a lease without hearing that the call goes on.
 *
 * Time is abstract: a lease runs out (`timeout`) only when the worker can do nothing more to be
 * heard. So the model assumes that asking who leads, and dialling, take less than a lease. Any lease
 * may be lost, so the worker cannot rely on the replicas that leases name.
 *
 * BROKEN_NO_LOCATE            a worker with no lease does not ask who leads
 * BROKEN_ASKS_ONLY_THE_LEADER it asks only the node that last leased it the slice
 * BROKEN_ONLY_OWN_GRANTS      a leader counts only the grants that it has revoked itself
 */
#define NODES 5
#define EVENTS 4
#define BIT(n) (1 << (n))

byte replicas = BIT(0) | BIT(1) | BIT(2);
byte leader = 0;
byte down = 0;

byte reportsTo = BIT(0) | BIT(1) | BIT(2);
byte leasedBy = 0;
bool inCall = true;

bool dropped = false;     /* The log has dropped the group, for a seek. */
bool revokedHere = false; /* The present leader dropped it, and so awaits the slice's return. */
bool handedOn = false;    /* Another worker may now be given the sub-key. */

#define HEARD (reportsTo & BIT(leader))

/* A replica that is replaced still learns who leads, from the controller. */
#ifdef BROKEN_ASKS_ONLY_THE_LEADER
#define INFORMANTS (BIT(leasedBy) & ~down)
#else
#define INFORMANTS (reportsTo & ~down)
#endif

active proctype cluster() {
  byte events = 0, a, b;
  do
  :: atomic {
       events < EVENTS ->
       events++;
       select(a : 0 .. NODES - 1);
       select(b : 0 .. NODES - 1);
       if
       :: (replicas & BIT(a)) && a != leader && !((replicas | down) & BIT(b)) ->
          replicas = (replicas & ~BIT(a)) | BIT(b)
       :: (replicas & ~down & BIT(a)) && a != leader ->
          /* The old leader hands over, or fails. One node fails at most. */
          if
          :: down == 0 -> down = BIT(leader)
          :: skip
          fi;
          leader = a;
          revokedHere = false
       :: !dropped -> dropped = true; revokedHere = true
       :: HEARD && !dropped -> reportsTo = replicas; leasedBy = leader /* A lease arrives. */
       :: inCall -> inCall = false
       :: skip
       fi;
       a = 0; b = 0
     }
  :: break
  od
}

active proctype worker() {
end:
  do
#ifndef BROKEN_NO_LOCATE
  :: atomic { inCall && !HEARD && INFORMANTS -> reportsTo = reportsTo | replicas }
#else
  :: false
#endif
  od
}

#ifdef BROKEN_ONLY_OWN_GRANTS
#define KNOWS_OF_CALL (inCall && HEARD && (!dropped || revokedHere))
#else
#define KNOWS_OF_CALL (inCall && HEARD)
#endif

active proctype lease() {
end:
  atomic {
    timeout && !KNOWS_OF_CALL ->
    handedOn = true;
    assert(!inCall)
  }
}
