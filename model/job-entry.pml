/*
 * The start of a job that creates an index, against a client that gives it up and deletes that index, and a controller that takes its
 * node for dead. It follows JobService.start, JobSupervisor and AwaitedTargets. The index never appears after its deletion, and a job
 * that runs always has its entry in the catalog, where its successor finds it.
 *
 * A listing may say anything, and any process may stand still for ever. Each BREAK_ flag removes one rule.
 */
mtype = { NONE, RUNNING, ENDED };

/* The job's record. */
mtype record = NONE;
bool unawaited;

/* The catalog. */
bool entered, denied, exists;

bool left, deleted;

/* The node that took the request. */
active proctype Starter() {
  bool gone;
#ifdef BREAK_CLIENT_CHECKED_BEFORE_ENTRY
  gone = left;
#endif
#ifndef BREAK_RECORD_BEFORE_ENTRY
  entered = true;
#endif
#ifndef BREAK_CLIENT_CHECKED_BEFORE_ENTRY
  gone = left;
#endif
  atomic { record == NONE -> record = RUNNING; unawaited = gone; assert(entered) }
#ifdef BREAK_RECORD_BEFORE_ENTRY
  entered = true
#endif
}

/* A later runner, which cannot see the client. job-fence.pml shows that its check and its change are as good as one step. */
active proctype Runner() {
  record == RUNNING;
  atomic { exists = record == RUNNING && !unawaited && !denied; assert(!(exists && deleted)) }
  record = ENDED
}

active proctype Client() {
  bool found;
  left = true;
#ifdef BREAK_DELETION_TRUSTS_LISTING
  if :: found = true :: found = false fi;
#else
  found = entered;
#endif
  atomic { found = found && record != ENDED }
  atomic { denied = found; entered = entered || found }
  atomic { exists = false; deleted = true }
}

active proctype Controller() {
  do
  :: entered ->
     if
#ifdef BREAK_FORGOTTEN_WITHOUT_A_RECORD
     :: record == NONE
#else
     :: atomic { record == NONE -> record = ENDED }
#endif
     :: record == ENDED
     fi;
     atomic { entered = false; denied = false; assert(record != RUNNING) }
  od
}
