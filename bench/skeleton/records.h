// Records
enum { OTHERS, NEIGHBOURS, MATES, HOT, CLASSES };

enum { K_ACK, K_DELIVERY, K_LAG, KINDS };

enum { EDGE, PEER, REPL, PAGE, ROLES };

#define BUCKETS 160  // 1 ms each up to 80 ms, then 8% each
static uint32_t hist[SECONDS][KINDS][CLASSES][BUCKETS], sent[SECONDS][CLASSES],
    writes[SECONDS][ROLES];
static uint32_t ackedByLeader[HOSTS],
    lateByLeader[HOSTS][SECONDS];  // quiet keys; late is 50 ms or more
static _Atomic ns worstSync[SECONDS], worstNap[SECONDS];

static void record(int second, int kind, int class, ns d) {
  double ms = d < 0 ? 0 : d / 1e6;
  int b = ms < 80 ? ms : 80 + log(ms / 80) / log(1.08);
  hist[second][kind][class][b < BUCKETS ? b : BUCKETS - 1]++;
}

static void worst(_Atomic ns *a, ns d) {
  a += secondOf(local());
  if (d > *a) *a = d;
}
