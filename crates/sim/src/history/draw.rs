//! What a seed gives: a small job, its faults, and the commands that race and die on it.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use skysort_core::names::{PART, WORK};
use skysort_core::queue::QUEUE;
use skysort_core::records::{Generator, Keys};
use skysort_core::relay::LEAST_QUOTA;
use skysort_core::table::{Compression, Format};
use skysort_engine::Driver;
use skysort_local_cloud::Conditions;

use crate::data::Clicks;
use crate::scenario::{Arrival, Scenario, SortedInput};
use crate::world::Faults;

/// All that is done in one history. Each job of the scenario meets the same commands.
#[derive(Debug)]
pub struct Script {
    /// The job, on a cloud with no faults.
    pub scenario: Scenario,
    /// The faults that strike from the start.
    pub faults: Faults,
    /// One after another.
    pub spells: Vec<Spell>,
    /// How long the faults last after the last spell.
    pub tail: Duration,
    /// The turns of each laptop, one after another.
    pub laptops: Vec<Vec<Turn>>,
    /// Whether the reported bill must be near the true one.
    pub judges_bill: bool,
}

/// A time of trouble for everyone.
#[derive(Clone, Copy, Debug)]
pub struct Spell {
    pub wait: Duration,
    pub trouble: Trouble,
    pub length: Duration,
}

#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    /// The store refuses nine requests in ten.
    Storm,
    /// It has a tenth of its rate.
    RateCut,
    Outage,
    ExpiredCredentials,
    /// Every worker dies, as if every cell were one that always fails.
    WorkersDie,
    /// This share of requests is late by so many seconds.
    Lag(f64, u64),
}

/// One thing that a user does.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub wait: Duration,
    pub action: Action,
    /// What happens to the command, and how long after it began.
    pub mishap: Option<(Mishap, Duration)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Sort,
    Detach,
    Wait,
    Restart,
    Cancel,
    Clean,
    ReplaceInput,
}

#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    Killed,
    Interrupted,
    SleepsForAnHour,
}

struct Dice(SmallRng);

impl Script {
    pub fn draw(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(seed));
        let scenario = dice.scenario();
        let faults = dice.faults(&scenario.conditions);
        let length = rough_length(&scenario);
        let spells = (0..dice.pick([0, 0, 1, 2]))
            .map(|_| dice.spell(length))
            .collect();
        let attempts = (0..dice.pick([1, 2, 5])).map(|_| dice.attempt(length));
        let mut laptops = vec![attempts.collect()];
        laptops.extend((0..dice.pick([0, 0, 1, 2])).map(|_| vec![dice.rival(length)]));
        Self {
            scenario,
            faults,
            spells,
            tail: 3 * length,
            laptops,
            judges_bill: false,
        }
    }

    /// A job that is long enough for its bill to be judged, under the faults that hide its workers
    /// from its drivers.
    pub fn draw_billed(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(seed));
        let mut conditions = Conditions {
            seed,
            link: 10e6,
            scratch_buckets: 0,
            client_link: 2.5e6,
            client_round_trip: Duration::from_millis(80),
            ..Conditions::default()
        };
        conditions.functions.memory_bytes = 128 << 20;
        let mut faults = Faults::from(&conditions);
        for share in [
            &mut faults.functions.kill,
            &mut faults.functions.slow,
            &mut faults.functions.pause,
            &mut faults.store.swallow_reply,
            &mut faults.store.cut_invoke,
        ] {
            *share = dice.pick([0.0, 0.0, 0.05, 0.2]);
        }
        let scenario = Scenario {
            workers: Some(32),
            whole_cores: true,
            ..Scenario::new(10_000_000_000, conditions)
        };
        let length = Duration::from_secs(60);
        let attempts = (0..dice.pick([1, 2, 3])).map(|_| dice.attempt(length));
        let last = Turn {
            wait: Duration::ZERO,
            action: Action::Sort,
            mishap: None,
        };
        Self {
            scenario,
            faults,
            spells: Vec::new(),
            tail: 10 * length,
            laptops: vec![attempts.chain([last]).collect()],
            judges_bill: true,
        }
    }

    /// The script of [`draw`](Self::draw), with a table for its input.
    pub fn draw_table(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(!seed));
        let (format, compression) = dice.pick([
            (Format::Csv, Compression::None),
            (Format::Jsonl, Compression::Gzip),
            (Format::Parquet, Compression::Zstd),
        ]);
        let mut script = Self::draw(seed);
        let scenario = &mut script.scenario;
        scenario.bytes = scenario.bytes.max(Generator::click_bytes(format));
        scenario.table = Some(Clicks {
            format,
            compression,
            to_parquet: dice.pick([false, true]),
        });
        script
    }

    /// The script of [`draw`](Self::draw), with flipped bits in one read of the input in five, or
    /// in one in fifty of all reads.
    pub fn draw_misread(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(!seed));
        let (keys, share) = dice.pick([("bucket/input", 0.2), ("", 0.02)]);
        let mut script = Self::draw(seed);
        script.faults.store.fault_keys = keys.to_owned();
        script.faults.store.flip_byte = share;
        script.faults.functions.invoke_twice = 0.3;
        script
    }

    /// One of the other scripts, with files that take several pieces each.
    pub fn draw_joined(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(seed.rotate_left(16)));
        let draws = [Self::draw, Self::draw, Self::draw_table, Self::draw_dead];
        let mut script = dice.pick(draws)(seed);
        script.scenario.bytes = script.scenario.bytes.max(200_000_000);
        script.scenario.file_bytes = Some(dice.pick([70_000_000, 150_000_000]));
        script
    }

    /// The same, with several files for each worker, so that most pieces are streamed.
    pub fn draw_streamed(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(seed.rotate_left(24)));
        let mut script = Self::draw_joined(seed);
        let functions = &script.scenario.conditions.functions;
        let workers = script.scenario.workers.unwrap_or(functions.concurrency);
        script.scenario.bytes = u64::from(workers.min(8)) * 250_000_000;
        script.scenario.file_bytes = Some(dice.pick([40_000_000, 70_000_000]));
        script
    }

    /// A plain, misread, dead or relayed script, and dice to change it with.
    fn draw_any(seed: u64) -> (Self, Dice) {
        let mut dice = Dice(SmallRng::seed_from_u64(seed.rotate_left(24)));
        let relayed = |seed| Self::draw(seed).relayed(seed);
        let draws = [
            Self::draw,
            Self::draw,
            Self::draw_misread,
            Self::draw_dead,
            relayed,
        ];
        (dice.pick(draws)(seed), dice)
    }

    /// One of the other scripts, whose input is in order, and whose workers are so small that it is planned in three passes.
    pub fn draw_ordered(seed: u64) -> Self {
        let (mut script, mut dice) = Self::draw_any(seed);
        let scenario = &mut script.scenario;
        (scenario.keys, scenario.passes, scenario.bytes) = (Keys::Sorted, None, 400_000_000);
        scenario.file_bytes = dice.pick([None, None, Some(20_000_000)]);
        scenario.conditions.functions.memory_bytes = 34 << 20;
        script
    }

    /// One of the other scripts, in whose input some or all of the records are in earlier results.
    pub fn draw_merged(seed: u64) -> Self {
        let (mut script, mut dice) = Self::draw_any(seed);
        let scenario = &mut script.scenario;
        scenario.bytes = scenario.bytes.max(60_000_000);
        scenario.file_bytes = dice.pick([None, None, Some(70_000_000)]);
        scenario.passes = dice.pick([None, None, Some(3)]);
        let (count, percent) = dice.pick([(1, 90), (1, 100), (2, 40), (4, 25)]);
        let result = |_| SortedInput {
            bytes: scenario.bytes / 100 * percent,
            file_bytes: dice.pick([1_000_000, 5_000_000]),
            after_files: dice.pick([0, 1, u32::MAX]),
        };
        scenario.sorted = (0..count).map(result).collect();
        script
    }

    /// The script of [`draw`](Self::draw), with the default number of scratch buckets.
    pub fn draw_scattered(seed: u64) -> Self {
        let mut script = Self::draw(seed);
        script.scenario.conditions.scratch_buckets = Conditions::default().scratch_buckets;
        script
    }

    /// The script of [`draw`](Self::draw), with some of the intermediates' names or buckets dead,
    /// for a while or until the faults end. Stalled uploads then land in homes that were given up.
    pub fn draw_dead(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(!seed));
        let mut script = Self::draw(seed);
        let length = rough_length(&script.scenario);
        let (buckets, dead_buckets, dead_names) = dice.pick([
            (0, 0, 0.02),
            (0, 0, 0.2),
            (2, 1, 0.0),
            (8, 1, 0.0),
            (8, 3, 0.05),
            (16, 0, 0.1),
        ]);
        script.scenario.conditions.scratch_buckets = buckets;
        let store = &mut script.faults.store;
        (store.dead_buckets, store.dead_names) = (dead_buckets, dead_names);
        if dead_names > 0.0 {
            store.fault_keys = WORK.to_owned();
        }
        store.dead_after = dice.up_to(length) * dice.pick([0, 1, 1]);
        store.dead_for = dice
            .pick([None, Some(1), Some(5), Some(30)])
            .map(Duration::from_secs);
        store.stall = dice.pick([store.stall, 0.1]);
        script
    }

    /// The script of [`draw_misread`](Self::draw_misread), with one of two scratch buckets dead for a
    /// moment. A misread run and a sound one can then lie in two homes of one name.
    pub fn draw_split(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(seed.rotate_left(32)));
        let mut script = Self::draw_misread(seed);
        let length = rough_length(&script.scenario);
        script.scenario.conditions.scratch_buckets = 2;
        let store = &mut script.faults.store;
        store.dead_buckets = 1;
        store.dead_after = dice.up_to(length) * dice.pick([0, 1]);
        store.dead_for = Some(dice.up_to(2 * length));
        store.internal_error = dice.pick([store.internal_error, 0.1]);
        script
    }

    /// The script of [`draw`](Self::draw), with flipped bits in one read in ten of the job's records.
    pub fn draw_garbled(seed: u64) -> Self {
        let mut script = Self::draw(seed);
        script.faults.store.fault_keys = "/_job/".to_owned();
        script.faults.store.flip_byte = 0.1;
        script
    }

    /// The script of [`draw`](Self::draw), with jobs of other sizes that join its queue later. In
    /// half of them, the store's faults strike only the tickets, and hard.
    pub fn draw_queued(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(!seed));
        let mut script = Self::draw(seed);
        let length = rough_length(&script.scenario);
        let arrival = |_| Arrival {
            bytes: dice.pick([100, 5_000_000, 200_000_000]),
            at: dice.up_to(length),
        };
        script.scenario.also = (0..=seed % 2).map(arrival).collect();
        script.scenario.conditions.scratch_buckets = 3;
        if dice.pick([false, true]) {
            let store = &mut script.faults.store;
            (store.fault_keys, store.damage_keys) = (QUEUE.to_owned(), QUEUE.to_owned());
            for share in [
                &mut store.internal_error,
                &mut store.lost_reply,
                &mut store.stall,
                &mut store.lose_object,
                &mut store.corrupt_object,
            ] {
                *share = dice.pick([0.0, 0.0, 0.3, 1.0]);
            }
        }
        script
    }

    /// The script of [`draw`](Self::draw), with a spell in which all or some requests are late, and with more sorts.
    pub fn draw_slow(seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(!seed));
        let mut script = Self::draw(seed);
        let length = rough_length(&script.scenario);
        let spell = Spell {
            wait: dice.up_to(length),
            trouble: Trouble::Lag(dice.pick([0.2, 1.0]), dice.pick([1, 3, 8, 15, 30])),
            length: Duration::from_secs(dice.pick([10, 60, 300])),
        };
        script.spells.insert(0, spell);
        for _ in 0..dice.pick([0, 1, 4]) {
            let wait = dice.up_to(length);
            script.laptops.push(vec![Turn {
                wait,
                ..dice.attempt(length)
            }]);
        }
        script
    }

    /// This script with its drivers in functions, and faults that aim at them. Some of its sorts
    /// detach or only wait. Where its workers have no limit, they fill the quota.
    pub fn relayed(mut self, seed: u64) -> Self {
        let dice = &mut Dice(SmallRng::seed_from_u64(seed.rotate_left(16) ^ u64::MAX));
        let length = self.tail / 3;
        self.scenario.driver = Some(Driver::Cloud);
        let limits = &mut self.scenario.conditions.functions;
        limits.concurrency = limits.concurrency.max(LEAST_QUOTA);
        limits.timeout = Duration::from_secs(dice.pick([20, 30, 60, 900]));
        self.faults.functions.timeout = limits.timeout;
        let drivers = &mut self.faults.functions.drivers;
        drivers.strike_drivers_after = dice.pick([length.min(limits.timeout), limits.timeout]);
        drivers.delay_event_for = Duration::from_secs(dice.pick([5, 60]));
        for share in [
            &mut drivers.kill_driver,
            &mut drivers.pause_driver,
            &mut drivers.drop_event,
            &mut drivers.double_event,
            &mut drivers.delay_event,
        ] {
            *share = dice.pick([0.0, 0.0, 0.3, 1.0]);
        }
        let turns = self.laptops.iter_mut().flatten();
        for turn in turns.filter(|turn| turn.action == Action::Sort) {
            turn.action = dice.pick([
                Action::Sort,
                Action::Sort,
                Action::Sort,
                Action::Detach,
                Action::Wait,
            ]);
        }
        self
    }

    /// Whether anyone does `action`.
    pub fn has(&self, action: Action) -> bool {
        self.laptops
            .iter()
            .flatten()
            .any(|turn| turn.action == action)
    }
}

impl Trouble {
    /// The `usual` faults, with this on top.
    pub fn on_top_of(self, usual: &Faults) -> Faults {
        let mut faults = usual.clone();
        match self {
            Self::Storm => faults.store.slow_down = 0.9,
            Self::RateCut => faults.store.rate_left = 0.1,
            Self::Outage => faults.store.outage = true,
            Self::ExpiredCredentials => faults.store.expired_credentials = true,
            Self::Lag(share, seconds) => {
                (faults.store.stall, faults.store.stall_time) =
                    (share, Duration::from_secs(seconds));
            }
            Self::WorkersDie => faults.functions.kill_mid_upload = 1.0,
        }
        faults
    }
}

/// About how long the jobs of `scenario` take. It does not ask the planner, so that a change to
/// the product does not move the moments at which faults strike.
fn rough_length(scenario: &Scenario) -> Duration {
    let conditions = &scenario.conditions;
    let share_s =
        scenario.bytes as f64 / f64::from(conditions.functions.concurrency) / conditions.link;
    let passes = f64::from(scenario.passes.unwrap_or(2));
    Duration::from_secs_f64(passes * (1.5 * share_s + 2.0)) * scenario.jobs
}

impl Dice {
    fn pick<T: Copy, const N: usize>(&mut self, options: [T; N]) -> T {
        *options.choose(&mut self.0).expect("there are options")
    }

    fn up_to(&mut self, longest: Duration) -> Duration {
        longest.mul_f64(self.0.random())
    }

    fn scenario(&mut self) -> Scenario {
        let mut conditions = Conditions {
            seed: self.0.random(),
            link: self.pick([10e6, 75e6, 300e6]),
            client_link: self.pick([2.5e6, 2.5e6, 1e5]),
            client_round_trip: Duration::from_millis(self.pick([0, 80, 400])),
            reads_per_second: self.pick([5500, 200]),
            scratch_buckets: self.pick([0, 0, 0, 3]),
            ..Conditions::default()
        };
        conditions.functions.memory_bytes = self.pick([64 << 20, 128 << 20]);
        conditions.functions.concurrency = self.pick([1, 3, 8, 20]);
        conditions.functions.timeout = Duration::from_secs(self.pick([60, 900]));
        let workers = self.pick([None, Some(conditions.functions.concurrency)]);
        // With room in the quota, only the driver can keep to its limit.
        conditions.functions.concurrency *= if workers.is_some() {
            self.pick([1, 4])
        } else {
            1
        };
        let bytes = self.pick([100, 5_000_000, 60_000_000, 200_000_000, 400_000_000]);
        Scenario {
            input_file_bytes: self.pick([3_000_000, 50_000_000, 1_000_000_000]),
            keys: self.pick(Keys::ALL).1,
            jobs: self.pick([1, 1, 1, 1, 1, 1, 2, 4]),
            workers,
            passes: self.pick([None, Some(2), Some(3), Some(3), Some(4)]),
            whole_cores: true,
            ..Scenario::new(bytes, conditions)
        }
    }

    /// Switches each fault on in a quarter of histories.
    fn faults(&mut self, calm: &Conditions) -> Faults {
        let mut faults = Faults::from(calm);
        let functions = &mut faults.functions;
        let store = &mut faults.store;
        functions.pause_for = Duration::from_secs(self.pick([5, 50, 800, 1000]));
        functions.mass_kill_after = self.up_to(Duration::from_secs(10));
        let shares = [
            (&mut functions.kill, 0.3),
            (&mut functions.slow, 0.3),
            (&mut functions.out_of_memory, 0.1),
            (&mut functions.vanish, 0.1),
            (&mut functions.pause, 0.1),
            (&mut functions.invoke_twice, 0.3),
            (&mut functions.kill_mid_upload, 0.05),
            (&mut functions.kill_after_put, 0.05),
            (&mut functions.mass_kill, 1.0),
            (&mut functions.other_version, 0.1),
            (&mut store.swallow_reply, 0.3),
            (&mut store.cut_invoke, 0.3),
            (&mut store.slow_down, 0.3),
            (&mut store.internal_error, 0.1),
            (&mut store.stall, 0.02),
            (&mut store.slow_ack, 0.05),
            (&mut store.cut_body, 0.1),
            (&mut store.flip_byte, 0.02),
            (&mut store.lost_reply, 0.3),
            (&mut store.conflict, 0.2),
            (&mut store.request_timeout, 0.2),
            (&mut store.hang_upload, 0.05),
            (&mut store.short_page, 0.5),
            (&mut store.failed_delete, 0.5),
            (&mut store.lose_object, 0.03),
            (&mut store.corrupt_object, 0.03),
        ];
        for (share, most) in shares {
            if self.0.random_bool(0.25) {
                *share = self.0.random_range(0.0..most);
            }
        }
        store.damage_keys = WORK.to_owned();
        // A part that rots in the store is beyond any promise, but one that is lost is not.
        if self.0.random_bool(0.1) {
            store.damage_keys = format!("/{PART}");
            store.lose_object = self.0.random_range(0.0..0.2);
            store.corrupt_object = 0.0;
        }
        faults.garble = if self.0.random_bool(0.05) { 0.02 } else { 0.0 };
        faults
    }

    fn spell(&mut self, job_length: Duration) -> Spell {
        Spell {
            wait: self.up_to(job_length),
            trouble: self.pick([
                Trouble::Storm,
                Trouble::RateCut,
                Trouble::Outage,
                Trouble::ExpiredCredentials,
                Trouble::WorkersDie,
            ]),
            length: Duration::from_secs(self.pick([2, 10, 60, 60, 1000])),
        }
    }

    fn mishap(&mut self, job_length: Duration) -> Option<(Mishap, Duration)> {
        let after = self.up_to(job_length);
        self.pick([
            None,
            None,
            Some((Mishap::Killed, after)),
            Some((Mishap::Killed, after / 3)),
            Some((Mishap::Interrupted, after)),
            Some((Mishap::SleepsForAnHour, after)),
        ])
    }

    fn attempt(&mut self, job_length: Duration) -> Turn {
        Turn {
            wait: Duration::ZERO,
            action: Action::Sort,
            mishap: self.mishap(job_length),
        }
    }

    /// What someone else does to the same job.
    fn rival(&mut self, job_length: Duration) -> Turn {
        Turn {
            wait: self.up_to(job_length) * self.pick([0, 1, 1, 1]),
            action: self.pick([
                Action::Sort,
                Action::Restart,
                Action::Cancel,
                Action::Clean,
                Action::ReplaceInput,
            ]),
            mishap: self.mishap(job_length),
        }
    }
}
