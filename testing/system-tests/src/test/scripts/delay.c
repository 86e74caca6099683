// delay PORT TO-PORT MICROSECONDS: a proxy on loopback that delays each direction.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

typedef struct { struct timespec due; int size; char bytes[65536]; } Chunk;
typedef struct { int from, to, queue[2]; } Direction;
static long delay_nanos;

static void *receive(void *argument) {
  Direction *direction = argument;
  for (int size = 1; size > 0;) {
    Chunk *chunk = malloc(sizeof *chunk);
    size = chunk->size = read(direction->from, chunk->bytes, sizeof chunk->bytes);
    clock_gettime(CLOCK_MONOTONIC, &chunk->due);
    long nanos = chunk->due.tv_nsec + delay_nanos;
    chunk->due = (struct timespec){chunk->due.tv_sec + nanos / 1000000000, nanos % 1000000000};
    write(direction->queue[1], &chunk, sizeof chunk);
  }
  return 0;
}

static void *forward(void *argument) {
  Direction *direction = argument;
  for (Chunk *chunk; read(direction->queue[0], &chunk, sizeof chunk) > 0 && chunk->size > 0; free(chunk)) {
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &chunk->due, 0);
    write(direction->to, chunk->bytes, chunk->size);
  }
  shutdown(direction->to, SHUT_RDWR);
  return 0;
}

static void carry(int from, int to) {
  Direction *direction = malloc(sizeof *direction);
  *direction = (Direction){from, to};
  pipe(direction->queue);
  setsockopt(to, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  pthread_t thread;
  pthread_create(&thread, 0, receive, direction);
  pthread_create(&thread, 0, forward, direction);
}

int main(int count, char **arguments) {
  signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_TIMERSLACK, 1);
  delay_nanos = atol(arguments[3]) * 1000;
  struct sockaddr_in near = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}}, far = near;
  far.sin_port = htons(atoi(arguments[2]));
  int server = socket(AF_INET, SOCK_STREAM, 0);
  bind(server, (void *)&near, sizeof near);
  listen(server, 99);
  for (;;) {
    int client = accept(server, 0, 0), node = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(node, (void *)&far, sizeof far)) {
      close(client);
      close(node);
    } else {
      carry(client, node);
      carry(node, client);
    }
  }
}
