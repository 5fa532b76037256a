/*
 * A host's journal, its replay, and the release of ownership, for one file on one shard. The host
 * appends records, syncs, commits and releases, and can lose power at any step. Requests are
 * delayed, lost, reordered and repeated, also across restarts. Another host writes the file
 * whenever it is unowned.
 *
 * Checked: each record is applied at most once, and in order; the shard refuses none for lack of
 * ownership; the other host never writes while a synced record is unapplied; the host's chain
 * always continues the watermark, so that it cannot get stuck. Each BUG_ macro removes one rule.
 */

#define RECORD_COUNT 3
#define MAX_EPOCH 3
#define MAX_GENERATION 2
#define BIT(record) (1 << (record))

mtype = { UNREGISTERED, REPLAYING, UNOWNED, OWNED, DRAINING, RELEASING };

/* The shard. Records are numbered from 1, and sets of them are bit masks. */
byte registered_epoch;
byte watermark;
byte applied_records;
bool is_owner;
byte generation;

/* The journal. */
byte epoch = 1;
byte last_record;
byte journal_records;
byte synced_records;
byte predecessor[RECORD_COUNT + 1];
byte record_generation[RECORD_COUNT + 1];

/* The host's memory. */
mtype state = UNREGISTERED;
byte chain_end;
byte owned_generation;

/* The network: the epochs of the Commits sent for each record, and of each generation's Releases. */
byte commit_epochs[RECORD_COUNT + 1];
byte release_epochs[MAX_GENERATION + 1];

#define IS_DELIVERABLE(epochs) ((epochs & BIT(registered_epoch)) != 0)

#ifdef BUG_COMMIT_BEFORE_SYNC
#define SENDABLE_RECORDS journal_records
#else
#define SENDABLE_RECORDS (journal_records & synced_records)
#endif

#ifdef BUG_WRITE_DURING_RELEASE
#define ACCEPTS_WRITES (state == OWNED || state == RELEASING)
#else
#define ACCEPTS_WRITES (state == OWNED)
#endif

#ifdef BUG_RELEASE_BEFORE_REPLAY
#define MAY_RELEASE (state == REPLAYING || (state == DRAINING && journal_records == 0))
#else
#define MAY_RELEASE ((state == REPLAYING || state == DRAINING) && journal_records == 0)
#endif

#if defined(BUG_NO_WATERMARK)
#define IS_NEXT(record) (predecessor[record] <= watermark)
#elif defined(BUG_NO_PREDECESSOR)
#define IS_NEXT(record) (record > watermark)
#else
#define IS_NEXT(record) (record > watermark && predecessor[record] == watermark)
#endif

#ifdef BUG_RELEASE_ANY_GENERATION
#define IS_CURRENT(released) true
#else
#define IS_CURRENT(released) (released == generation)
#endif

active [RECORD_COUNT] proctype Record() {
  byte record = _pid + 1;
end:
  do
  :: atomic { state != UNREGISTERED && (SENDABLE_RECORDS & BIT(record)) ->
       /* The oldest record in the journal is applied or continues the watermark. */
       assert((journal_records & (BIT(record) - 1)) || (applied_records & BIT(record)) ||
              predecessor[record] == watermark);
       commit_epochs[record] = commit_epochs[record] | BIT(epoch) }
  :: atomic { IS_DELIVERABLE(commit_epochs[record]) && IS_NEXT(record) ->
       assert(is_owner && record_generation[record] == generation);
       assert(applied_records < BIT(record));
       assert((synced_records & ~applied_records & (BIT(record) - 1)) == 0);
       applied_records = applied_records | BIT(record);
       watermark = record }
  :: atomic { state != UNREGISTERED && record <= watermark ->
       journal_records = journal_records & ~BIT(record) }
  od
}

active [MAX_GENERATION] proctype Release() {
  byte released = _pid - RECORD_COUNT + 1;
end:
  do
  :: atomic { IS_DELIVERABLE(release_epochs[released]) && IS_CURRENT(released) -> is_owner = false }
  od
}

active proctype Host() {
end:
  do
  :: atomic { state == UNREGISTERED ->
       /* A watermark beyond the journal's end would make an intact journal count as outdated. */
       assert(watermark == 0 || BIT(watermark) <= synced_records);
       registered_epoch = epoch;
       chain_end = watermark;
       do
       :: journal_records >= BIT(chain_end + 1) -> chain_end++
       :: else -> break
       od;
       owned_generation = generation;
       state = (is_owner -> REPLAYING : UNOWNED) }
  :: atomic { state == UNOWNED && generation < MAX_GENERATION ->
       is_owner = true;
       generation++;
       owned_generation = generation;
       state = OWNED }
  :: atomic { ACCEPTS_WRITES && last_record < RECORD_COUNT ->
       last_record++;
       predecessor[last_record] = chain_end;
       record_generation[last_record] = owned_generation;
       chain_end = last_record;
       journal_records = journal_records | BIT(last_record) }
  :: synced_records = synced_records | journal_records
  :: atomic { state == OWNED -> state = DRAINING }
  :: atomic { MAY_RELEASE ->
       release_epochs[owned_generation] = release_epochs[owned_generation] | BIT(epoch);
       state = RELEASING }
  :: atomic { state == RELEASING && !is_owner -> state = UNOWNED }
  :: atomic { epoch < MAX_EPOCH ->
       journal_records = journal_records & synced_records;
       epoch++;
       state = UNREGISTERED }
  od
}

active proctype OtherHost() {
end:
  do
  :: atomic { !is_owner -> assert((synced_records & ~applied_records) == 0) }
  od
}
