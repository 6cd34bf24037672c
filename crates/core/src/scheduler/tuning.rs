//! Every number that the scheduler's rules depend on.
//!
//! A sort always uses [`Tuning::DEFAULT`]. The simulator can override any of them by name, as in
//! `skysort simulate --tune round=3`. `journal/control-laws.md` has the measurements behind them.

use std::time::Duration;

/// A number between 0 and 1.
type Share = f64;

/// Declares [`Tuning`], so that each setting's name, meaning and default are written once.
macro_rules! tuning {
    ($($(#[$doc:meta])+ $name:ident: $kind:ident = $default:expr,)+) => {
        /// The scheduler's settings.
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub struct Tuning {
            $($(#[$doc])+ pub $name: $kind,)+
        }

        impl Tuning {
            /// What every sort uses.
            pub const DEFAULT: Self = Self { $($name: $default,)+ };

            /// The names of the settings.
            pub const NAMES: &[&str] = &[$(stringify!($name),)+];

            /// Changes the setting called `name`. A time is given in seconds.
            pub fn set(&mut self, name: &str, value: f64) -> Result<(), TuningError> {
                match name {
                    $(stringify!($name) => self.$name = checked!($kind, value),)+
                    _ => return Err(TuningError::Unknown(name.to_owned())),
                }
                Ok(())
            }
        }
    };
}

/// Converts a number to a setting of one `kind`, or returns why it cannot be one.
macro_rules! checked {
    (Share, $value:expr) => {
        require(
            (1e-6..1.0).contains(&$value),
            $value,
            "a share from 0.000001 to under 1",
        )?
    };
    (f64, $value:expr) => {
        require(
            (1e-3..=1e6).contains(&$value),
            $value,
            "a number from 0.001 to 1,000,000",
        )?
    };
    (Duration, $value:expr) => {
        Duration::from_secs_f64(checked!(f64, $value))
    };
    ($integer:ident, $value:expr) => {
        require(
            $value.fract() == 0.0 && (1.0..=1e6).contains(&$value),
            $value,
            "a whole number from 1 to 1,000,000",
        )? as $integer
    };
}

tuning! {
    // Concurrency

    /// How long the limit on workers stays put after a refusal or a probe: a few round trips to the
    /// functions.
    probe_period: Duration = Duration::from_millis(250),
    /// The first probe after a refusal adds one part in this many of the quota. Each one doubles
    /// the last.
    probe_parts: u32 = 256,
    /// While Invoke fails, one invocation at a time is tried, and at most this long apart.
    longest_invoke_pause: Duration = Duration::from_secs(2),
    /// How long a job that met others takes to count the whole quota as its own again.
    reclaim: Duration = Duration::from_secs(300),
    /// How long a job keeps its claim in the queue to slots that it leaves idle.
    idle_claim: Duration = Duration::from_secs(10),
    /// A worker that will end within this time is not stopped for another job.
    least_preempted: Duration = Duration::from_secs(5),

    // Admission

    /// How far ahead of the pace an attempt may start: about half the burst that a rested partition
    /// serves.
    burst: Duration = Duration::from_millis(120),
    /// The same for work that holds up other work.
    urgent_burst: Duration = Duration::from_millis(300),
    /// The same for sorters, on a bucket that has no intermediates. With more, their first reads are refused at
    /// random, and each group waits for its unluckiest sorter.
    input_burst: Duration = Duration::from_millis(200),
    /// An attempt with fewer opening reads than this is not worth a wait, or the read that would
    /// acknowledge them.
    least_paced: u32 = 8,
    /// With more than this share of requests refused at random, every worker counts as held up.
    high_background: Share = 0.1,
    /// The window of unacknowledged openings, in round trips at the pace. It is more than one
    /// because acknowledgements are read a little late.
    window_round_trips: f64 = 2.0,
    /// The window until a read has been refused. On a slow link an opening takes this long by
    /// itself.
    unrefused_window: Duration = Duration::from_secs(2),
    /// The first window after a refusal, in reads: about what a partition serves in one round trip.
    /// As in TCP's slow start it grows by each read that is served, less one for each that is
    /// refused.
    first_window: f64 = 3000.0,
    /// The most acknowledgements to ask for. A laptop reads 36 at once, in about 125 ms each.
    most_acks_per_s: f64 = 200.0,
    /// The share of the read rate that running attempts may take. The rest is for openings and
    /// checks.
    most_steady_share: Share = 0.9,
    /// Two records of a worker must be this far apart to show its rate of reads.
    least_interval: Duration = Duration::from_millis(400),
    /// How many of the latest reads an overload is judged by.
    recent_reads: f64 = 300.0,
    /// The weight of a new opening time in its moving average, as in TCP's smoothed round trip.
    opening_smoothing: Share = 1.0 / 8.0,
    /// A first guess of an opening, in waits for a first byte: the cuts, then a few rounds of
    /// sources.
    opening_latencies: f64 = 8.0,
    /// After the rate is cut, the reads that were refused take this many round trips to get
    /// through.
    round_trips_to_drain: u32 = 4,
    /// The store is shown as the limit for this long after it last refused too much.
    limiting_period: Duration = Duration::from_secs(10),
    /// About the most reads that one worker can make: 64 at once, in about 130 ms.
    most_worker_reads_per_s: f64 = 500.0,

    // Congestion control

    /// The least rate, in reads a second.
    least_rate: f64 = 10.0,
    /// The least time between two settings of the rate. Workers that met no refusal report first,
    /// so a short round counts too few refusals.
    round: Duration = Duration::from_millis(1500),
    /// The share of reads that may be refused. Some must be, if the store is never to be idle.
    tolerated: Share = 0.1,
    /// The first rise after a cut, as a share of the rate. It doubles with each clean round, and
    /// otherwise halves. So, as in CUBIC, the rate stays near the limit that it met, and yet finds
    /// a much higher one in a few rounds.
    first_rise: Share = 0.04,
    /// The largest rise in one round.
    most_rise: Share = 0.5,
    /// A round is clean if less than this share of its reads were refused.
    clean: Share = 0.02,
    /// How far below what was delivered the rate falls if all reads are refused. The refused ones
    /// come back by themselves, so deeper cuts only leave the store idle.
    deepest_cut: Share = 0.1,
    /// The store has kept up if it delivered this share of the rate.
    kept_up: Share = 0.8,
    /// The store's rate is the most that it delivered in this many rounds, as in BBR, since workers
    /// that back off leave it idle for a moment.
    remembered_rounds: usize = 3,
    /// The rate that spans are planned with is an average over this many rounds.
    averaged_rounds: f64 = 40.0,
    /// With more than this share of reads refused, the store is serving all that it can.
    overloaded: Share = 0.75,
    /// Refusals that go on at this share of what the store has just delivered are not the load's doing.
    light_load: Share = 0.4,
    /// Fewer requests than this say too little about the share that is refused.
    least_sample: f64 = 48.0,
    /// How many of the latest writes their refused share is taken from.
    recent_writes: f64 = 200.0,
    /// How fast old writes lose their weight in that share, since a job that is ending makes few
    /// new ones.
    writes_half_life: Duration = Duration::from_millis(1500),
    /// How fast the worst share of refused writes is forgotten. It lasts from one pass to the next.
    worst_half_life: Duration = Duration::from_secs(80),

    // Readers of many files

    /// A round of theirs ends once this many of their records have been read.
    least_readers_heard: u32 = 24,
    /// One reader in this many rewrites its record within a round, so that rounds are short.
    readers_per_sampler: u64 = 8,
    /// With this many times fewer readers, each must be faster if their number was the trouble.
    telling_thinning: f64 = 1.5,
    /// Readers are stopped once they are this many times their window. Each loses a cell's work.
    most_crowding: f64 = 1.25,

    // Span sizing

    /// How long a horizon is used before it is worked out again.
    horizon_life: Duration = Duration::from_millis(250),
    /// What the driver sends to start a sorter.
    start_bytes: f64 = 2600.0,
    /// No span is longer than this many even shares of its pass.
    most_shares: f64 = 1.6,
    /// The same for a job that has met others outside the queue. They may leave at any time, and its
    /// pass then lasts as long as the spans that it has begun.
    most_crowded_shares: f64 = 1.15,
    /// The shortest span of a job that has little of the quota, in even shares. Slots that it
    /// leaves free go to other jobs, so short spans would only cost openings.
    crowded_shares: f64 = 0.4,
    /// The most of the store's rate that cells' own reads are expected to take from openings.
    most_reading_share: Share = 0.6,
    /// The share of a pass's groups whose spans end before the horizon.
    short_share: Share = 0.6,
    /// About the share of a merge that faults make it do again.
    fault_margin: Share = 0.005,
    /// The shortest span that a pass means to start when the store paces it, in spans of one cell.
    least_paced_span: f64 = 2.0,
    /// The most that spans are lengthened to avoid shorter ones than that.
    most_margin: Share = 0.15,
    /// How far a span may differ from the length wanted, for the sake of dividing its step evenly.
    even_tolerance: Share = 0.03,
    /// Spans get one cell each once so many slots are about to be free for each cell that is left.
    draining_slots: f64 = 4.0,

    /// How many times as long as its cuts take a slot waits, from its sorter's end to its first merge. The rest
    /// is the wait for the batch's last sorter.
    handover_cuts: f64 = 1.5,
    /// A group is late if it is ready this share of its pass's time after most others.
    late_share: Share = 0.2,

    // Workers' records

    /// How many times a worker rewrites its record in a span. Each costs a write and a read.
    renewals: u32 = 6,
    /// The most records that all workers together write. A laptop's uplink carries about 1,500
    /// requests a second, and invocations need it too.
    fleet_renewals_per_s: f64 = 400.0,
    /// A worker that takes this many times the usual writes a record, however short its span is.
    late: f64 = 1.1,
    /// The share of the store's reads that routine checks of records may take.
    check_share: Share = 0.05,
    /// The least time between two checks of one record.
    least_check_gap: Duration = Duration::from_millis(50),
    /// How long a worker usually runs on after its last record, at most.
    exit: Duration = Duration::from_secs(1),
    /// The most acknowledgements that are read at once.
    most_ack_checks: usize = 36,
    /// The most other records that are read at once. The two leave room in the driver's 64 reads
    /// for its listings.
    most_routine_checks: usize = 24,
    /// Fewer records are read at once while invocations wait longer than this on the driver's link.
    tolerated_wait: Duration = Duration::from_secs(2),

    // Speculation

    /// How many of the latest peers the usual speed is the median of.
    most_peers: usize = 63,
    /// With fewer peers than this, their median does not count.
    least_peers: usize = 3,
    /// A worker's speed counts once it has done this share of a cell. Before that it is mostly
    /// noise.
    least_progress: Share = 0.5,
    /// How many times its peers' time a worker may take. A link that both directions share makes
    /// healthy peers differ by up to 1.5.
    tolerance_of_peers: f64 = 1.6,
    /// The same, if only workers with other work have been measured.
    tolerance_of_others: f64 = 4.0,
    /// The same, if none has. A guess can be any number of times too fast, so this counts only
    /// against workers that keep no records.
    tolerance_of_guess: f64 = 24.0,
    /// A delay that any worker can meet: a cold start, or a request that is hedged.
    jitter: Duration = Duration::from_millis(500),
    /// The most that the socket of one source holds, which a worker has downloaded but cannot
    /// report.
    socket_bytes: u64 = 256 << 10,
    /// A record is waited for until all but this share would have got past the store's refusals.
    unlucky: Share = 1e-3,
    /// The largest share of refusals that the wait for a record allows for, which bounds it at 40
    /// s.
    most_refused: Share = 0.85,
    /// How many of a worker's tries at a write follow each other closely.
    quick_tries: f64 = 4.0,
    /// How far apart its later tries are, at most.
    backoff: Duration = Duration::from_secs(1),
    /// The weight of one record in the moving average of how late records come. As with TCP's
    /// retransmission timer, the wait for a record follows that average.
    lateness_smoothing: Share = 1.0 / 32.0,
    /// How many times that average a record is waited for. It is large because most are not late at
    /// all.
    lateness_factor: u32 = 32,
    /// A record that is later than this came from a worker that was paused, and says nothing of the
    /// others.
    most_lateness: Duration = Duration::from_secs(15),
    /// At most one worker in this many is replaced in a `budget_period`, besides those that are surely lost.
    workers_per_copy: f64 = 8.0,
    /// In a small job, this many may be.
    least_budget: f64 = 4.0,
    /// The time in which the budget of replacements fills again.
    budget_period: Duration = Duration::from_secs(10),
    /// The credit that copies start with. They stop when only one is left.
    first_credit: f64 = 3.0,
    /// The most credit that wins add up to, and the most debt that losses do.
    most_credit: f64 = 5.0,
    /// The time in which one such loss is forgotten.
    debt_period: Duration = Duration::from_secs(20),
    /// No slow worker is copied while more than this share of records show a jam.
    most_jammed: Share = 0.05,
    /// The weight of one record in the moving average of that share.
    jam_smoothing: Share = 1.0 / 128.0,
    /// A jam is over once no record has shown it for this long.
    jam_memory: Duration = Duration::from_secs(30),
    /// A worker that has been copied races its copy if it has at most this many cells left.
    raced_cells: u32 = 2,

    // Flags

    /// With fewer workers than this, reading all their records is as quick as a listing of flags.
    least_flagging_workers: u32 = 64,
    /// The share of its span that a worker's trial lasts.
    trial_share: Share = 1.0 / 16.0,
    /// The least that it lasts, which is enough to make up for one late request.
    shortest_trial: Duration = Duration::from_millis(150),
    /// A worker fails its trial if it is this many times slower than expected.
    trial_tolerance: f64 = 2.2,
    /// The share of a merge's wait for its slowest stream that its trial lasts longer.
    trial_lag_share: Share = 0.4,
    /// A trial begins once a worker's sources are open, or after this many times the usual wait.
    opening_tolerance: f64 = 1.5,
    /// How late a trial can begin, for a queue of invocations and a slow opening.
    flag_delay: Duration = Duration::from_secs(3),
    /// If more than this share of workers fail their trials, the estimate was at fault.
    most_flagged: Share = 0.1,

    // Workers' sizes

    /// A shorter span is not worth starting again on a larger worker.
    least_paced_time: Duration = Duration::from_secs(5),
    /// How many times larger workers are made than would just keep up. A sorter yields before its first run,
    /// and so before the work of finishing and uploading one has begun.
    processor_margin: f64 = 1.2,
    /// For how long a span whose worker was too small may go out again whole.
    restart_time: Duration = Duration::from_secs(3),
    /// A short repair gets the largest worker if the planned one takes this long to make a cell.
    least_hurried: Duration = Duration::from_millis(700),

    // Recovery

    /// The least time between two audits of one group. Damage that no audit finds calls for them too.
    audit_pause: Duration = Duration::from_secs(10),
    /// Cells get a larger worker once this many of one size have fallen silent at them.
    most_silences: usize = 2,
    /// A size is used no more once this many of its workers have hung, since each hang costs minutes.
    most_hangs: u32 = 3,

    // Idle slots

    /// The longest span that is worth a backup.
    most_backup_cells: u32 = 4,
    /// A job that has lost more than this share of its workers gives some spans several backups.
    mass_loss: Share = 0.1,
    /// Fewer losses than this say too little about that share.
    least_lost: u64 = 8,
    /// How many backups such a span gets.
    most_backups: usize = 3,
    /// A span gets a backup only until it has run for this share of the time of one cell's span.
    young_share: Share = 0.5,
    /// The least time by which an attempt must be overdue for an idle slot to copy it.
    least_overdue: Duration = Duration::from_millis(200),
    /// The records of a worker that has taken this many times as long as its peers do not put off its end.
    behind: f64 = 1.3,
    /// The least time that splitting a running span must save.
    least_gain: Duration = Duration::from_secs(2),
    /// How often all the running attempts are searched for one to help.
    search_period: Duration = Duration::from_millis(100),
    /// A large fleet is searched less often. This many attempts take a fiftieth of a processor.
    most_searched_per_s: f64 = 20_000.0,

    // Patience

    /// How many attempts may fail at one cell. With half of all invocations killed, fewer than one
    /// cell in 60,000 would meet this many.
    most_failures: u32 = 16,
    /// How many attempts may run out of time at one cell. Each of them costs a worker's whole life.
    most_timeouts: u32 = 3,
    /// How many times one damaged object is made again.
    most_repairs: u32 = 5,
    /// Unless the user has set the patience, a full quota is waited for this many times as long as a
    /// service, and for the function's timeout.
    quota_patience: u32 = 6,
    /// However late in an outage a worker starts, it has this long to get past a stray error.
    least_patience: Duration = Duration::from_secs(2),
    /// How much longer than the patience a quota is waited for while jobs of the queue have part of
    /// it. They make way, but their workers learn that only at their next records.
    making_way: Duration = Duration::from_secs(20),
    /// How many probes may go unanswered, in a run whose workers keep no records.
    most_probes: u32 = 5,
    /// The least time between two of them, so that the first has time for a cold start.
    least_probe_gap: Duration = Duration::from_secs(1),
}

/// Why a setting cannot be changed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TuningError {
    /// No setting has this name.
    #[error("the scheduler has no setting `{0}`; it has {names}", names = Tuning::NAMES.join(", "))]
    Unknown(String),
    /// The value is not of this kind.
    #[error("the value must be {0}")]
    OutOfRange(&'static str),
}

fn require(is_valid: bool, value: f64, kind: &'static str) -> Result<f64, TuningError> {
    is_valid
        .then_some(value)
        .ok_or(TuningError::OutOfRange(kind))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setting_is_changed_by_its_name() {
        let mut tuning = Tuning::DEFAULT;
        tuning.set("round", 0.25).unwrap();
        tuning.set("renewals", 3.0).unwrap();
        let expected = Tuning {
            round: Duration::from_millis(250),
            renewals: 3,
            ..Tuning::DEFAULT
        };
        assert_eq!(tuning, expected);
    }

    #[test]
    fn a_value_of_the_wrong_kind_changes_nothing() {
        let mut tuning = Tuning::DEFAULT;
        for (name, value) in [
            ("renewals", 2.5),
            ("renewals", 0.0),
            ("tolerated", 1.0),
            ("round", -1.0),
            ("late", f64::NAN),
            ("no_such_setting", 1.0),
        ] {
            assert!(tuning.set(name, value).is_err(), "{name}={value}");
        }
        assert_eq!(tuning, Tuning::DEFAULT);
    }
}
