/*
 * A clean restart without the restart check: promise 1, when backups copy everything on the machine.
 *
 * A replica that stops gets a ticket from one peer, the holder, who keeps it only in memory. The
 * replica may be backed up, restored, killed or vouched for at any step. The holder may restart.
 * Messages may be late, repeated or lost, and outlive the process that sent them.
 *
 * Raft is left out. A disk has a version, which rises whenever the replica votes or acknowledges.
 * restart.pml shows that the full check makes any disk as good as the latest.
 *
 * Always: a replica that rejoins on its ticket has the latest version.
 */
#define LIVES    4
#define TICKETS  2
#define VERSIONS 3
#define has(set, n) (((set) >> (n)) & 1)

mtype = { RUNNING, STOPPED, WAITING };

mtype role = RUNNING;
byte life = 1;            /* A nonce, drawn afresh at each start. */
byte latest;
byte version, ticket;     /* On the disk. */
byte backupVersion, backupTicket;
bit holderAnswered, leasePassed;

byte issued, held, boundTo; /* At the holder: its ticket, and the first life that asked after it. */

/* Every message ever sent. */
byte requests, inquiries, answers; /* Sets of lives. */
byte offers[LIVES + 1];            /* For each life, the tickets issued to it. */
byte confirmed[LIVES + 1];

#ifdef BROKEN_VOUCH_IGNORES_THE_TICKET
#define mayUseVouch true
#else
#define mayUseVouch (!ticket || holderAnswered || leasePassed)
#endif

inline rejoin() { role = RUNNING; ticket = 0 }

inline withLife(l) {
  if
  :: d_step { has(requests, l) && issued < TICKETS ->
       issued++; held = issued; boundTo = 0; offers[l] = offers[l] | 1 << issued;
       printf("the holder issues ticket %d\n", issued) }
  :: d_step { has(inquiries, l) ->
       answers = answers | 1 << l;
#ifndef BROKEN_TICKET_IS_USED_TWICE
       if :: boundTo == 0 -> boundTo = l :: boundTo != 0 && boundTo != l -> held = 0 :: else fi;
#endif
       confirmed[l] = confirmed[l] | 1 << held;
       printf("the holder answers life %d, with ticket %d\n", l, held) }
  fi
}

inline withTicket(t) {
  d_step { role == RUNNING && has(offers[life], t) ->
#ifndef BROKEN_RUNS_ON_WITH_ITS_TICKET
    role = STOPPED;
#endif
    ticket = t; printf("it stores ticket %d\n", t) }
}

active proctype Run() {
end:
  do
  :: d_step { role == RUNNING && latest < VERSIONS -> latest++; version = latest; printf("it acknowledges\n") }
  :: d_step { role == RUNNING -> requests = requests | 1 << life }
  :: withTicket(1) :: withTicket(2)
  :: withLife(1) :: withLife(2) :: withLife(3) :: withLife(4)

  :: d_step { role == WAITING && has(answers, life) -> holderAnswered = 1 }
  /* It began this life after its ticket was issued, so the holder's lease ends first. */
  :: d_step { role == WAITING && ticket -> leasePassed = 1; held = (held == ticket -> 0 : held) }
  :: d_step { role == WAITING && ticket && has(confirmed[life], ticket) ->
       printf("it rejoins on its ticket\n"); assert(version == latest); rejoin() }
  :: d_step { role == WAITING && holderAnswered ->
       printf("it passes the full check, and catches up\n"); version = latest; rejoin() }
  :: d_step { role == WAITING && version == latest && mayUseVouch ->
       printf("an operator vouches, truly\n"); rejoin() }

  :: d_step { backupVersion = version; backupTicket = ticket }
  :: d_step { held = 0 }
  :: life < LIVES ->
     atomic {
       if :: version = backupVersion; ticket = backupTicket; printf("it is restored\n") :: skip fi;
       life++; role = WAITING; holderAnswered = 0; leasePassed = 0;
       inquiries = inquiries | 1 << life; printf("it starts\n") }
  od
}
