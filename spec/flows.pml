/*
 * Who may touch the memory at each end of a flow, as src/peer/flows decides it. There are three scenes, and an
 * execution plays one. A replica has BLOCKS blocks. A connection is a queue, in which a lent block is a reference
 * to its page: what arrives is what the page holds by then. What is queued may arrive after the connection breaks.
 *
 *   Write.   A writer lends its buffer, and may be stopped at any time. Its caller then changes the buffer.
 *            A sealed replica has the bytes that were in the buffer during the Put.
 *   Loan.    A node lends a replica's pages, and reuses them for another tenant as soon as it may.
 *            No reader keeps the other tenant's bytes, and no narrow token ever sees them.
 *   Cancel.  A reader cancels a range whose bytes are landing on another thread, and reads it again elsewhere.
 *            The bytes that it has verified stay in its buffer.
 */

mtype = {
  NONE,
  WRITERS_SUM,   /* safeguard: a node seals only what matches the writer's own sum */
  STOPPED_MUTE,  /* safeguard: a write that has been stopped sends no sum */
  UNTIL_RECEIPT, /* safeguard: lent pages stay busy until their receipt, or the flow's close */
  EXPOSE,        /* safeguard: pages that are on loan when a connection breaks are replaced, not reused */
  NARROW_COPIES, /* safeguard: a narrow token is lent nothing */
  DROP_CLOSED,   /* safeguard: a reader drops the bytes of a flow that it has closed */
  AWAIT_GATE     /* safeguard: a cancel is reported only once no thread is inside the flow's gate */
};

#ifndef OFF
#define OFF NONE
#endif
#define ON(x) (OFF != x)
#define BLOCKS 2

/* What a block holds. PAGE is a reference, and SUM marks the frame with the writer's sum. */
#define ZEROS 0
#define TRUE_BYTES 1
#define OTHER_BYTES 2
#define PAGE 3
#define SUM 4
/* A sum that has no collisions. */
#define ADD(sum, block) sum = 3 * sum + (block)

chan wire = [BLOCKS + 1] of { byte };
byte page = TRUE_BYTES; /* The sender's memory. */
bool stopped;           /* The flow, at the caller's end. */
#define ARRIVED(block) (block == PAGE -> page : block)

/* ---- Write ---- */

byte writers_sum;

proctype Writer() {
  byte sent, sum;
  do
  :: atomic { sent < BLOCKS && !stopped -> ADD(sum, page); sent++; if :: wire!PAGE :: wire!page fi }
  :: atomic { sent < BLOCKS && stopped -> ADD(sum, ZEROS); sent++; wire!ZEROS }
  :: atomic { sent == BLOCKS && (!stopped || !ON(STOPPED_MUTE)) -> writers_sum = sum; wire!SUM; break }
  od
}

proctype WritersCaller() {
  stopped = true;
  page = OTHER_BYTES
}

proctype Sealer() {
  byte block, count, sum;
  bool spoiled;
  do
  :: atomic {
       count < BLOCKS && nempty(wire) -> wire?block; count++;
       ADD(sum, ARRIVED(block));
       spoiled = spoiled || ARRIVED(block) != TRUE_BYTES
     }
  :: count == BLOCKS -> break
  od;
  if
  :: ON(WRITERS_SUM) -> wire?SUM; sum == writers_sum
  :: else
  fi;
  assert(!spoiled)
}

/* ---- Loan ---- */

bool narrow, broken;
byte served, lent_until, receipts;

proctype Lender() {
  do
  :: atomic { served < BLOCKS && (!narrow || !ON(NARROW_COPIES)) -> wire!PAGE; served++; lent_until = served }
  :: atomic { served < BLOCKS -> wire!page; served++ }
  :: served == BLOCKS || stopped || broken -> break
  od;
  if
  :: receipts >= lent_until || stopped || !ON(UNTIL_RECEIPT) -> page = OTHER_BYTES
  :: broken && !ON(EXPOSE) -> page = OTHER_BYTES
  fi
}

proctype Borrower() {
  byte block;
  bool keeps_page; /* A narrow token is hostile, and may be on the node's machine. */
  do
  :: atomic {
       wire?block;
       keeps_page = keeps_page || (narrow && block == PAGE);
       assert((stopped && ON(DROP_CLOSED) && !narrow) || ARRIVED(block) == TRUE_BYTES)
     };
     receipts++
  :: keeps_page -> assert(page == TRUE_BYTES)
  :: stopped = true
  :: broken = true
  od
}

/* ---- Cancel ---- */

byte buffer;
bool inside;

/* The first replica is damaged. */
proctype Lander() {
  do
  :: atomic { !stopped || !ON(DROP_CLOSED) -> inside = true };
     buffer = OTHER_BYTES;
     inside = false
  od
}

proctype Canceller() {
  stopped = true;
  !inside || !ON(AWAIT_GATE);
  buffer = TRUE_BYTES; /* It is summed as it arrives, and not read again. */
  assert(buffer == TRUE_BYTES)
}

init {
  atomic {
    if
    :: run Writer(); run WritersCaller(); run Sealer()
    :: if :: narrow = true :: skip fi; run Lender(); run Borrower()
    :: run Lander(); run Canceller()
    fi
  }
}
