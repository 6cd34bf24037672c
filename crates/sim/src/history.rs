//! Fault histories. A seed draws a small job, a set of faults and a cast of commands that race and die. Then the
//! faults stop, and the job must end, with a result that is right or an error that was earned.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use skysort_core::formats::job::Outcome;
use skysort_core::records::Keys;
use skysort_local_cloud::{Conditions, StoreFaults};

use crate::driver::{Driver, Exit};
use crate::objects::Output;
use crate::scenario::Scenario;
use crate::time::{self, sleep, within};
use crate::world::World;

/// Once faults have stopped, a command must end within this long: an hour's sleep, and then some timeouts.
const DEADLINE_S: f64 = 3.0 * 3600.0;

/// What the promises rest on. Removing one shows that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Cells and records are written with `If-None-Match: *`.
    CreateIfAbsent,
    /// Commit, cancel and failure race for one record.
    OutcomeRecord,
    /// Intermediates carry checksums.
    BlockChecksums,
    /// Input is read with `If-Match`.
    IfMatch,
    /// The driver commits only if what was written adds up to what was read.
    Proof,
}

/// A history in which something went wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("history {seed} failed: {}", broken.join("; "))]
pub struct Failure {
    /// What replays it.
    pub seed: u64,
    /// The checks that failed.
    pub broken: Vec<String>,
}

/// What a history came to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ending {
    /// Its length.
    pub seconds: f64,
    /// How many workers ran.
    pub invocations: u64,
    /// How many commands ran.
    pub commands: u32,
}

/// Replays the history of `seed`, without the `removed` safeguard.
pub fn replay(seed: u64, removed: Option<Safeguard>) -> Result<Ending, Failure> {
    let mut dice = SmallRng::seed_from_u64(seed);
    let calm = draw_scenario(&mut dice);
    let scenario = Scenario {
        conditions: draw_faults(&mut dice, calm.conditions.clone()),
        ..calm.clone()
    };
    let script = Script::draw(&mut dice, &scenario);
    let outputs: Vec<_> = (0..scenario.jobs.into())
        .map(|number| {
            Rc::new(Output {
                number,
                ..Output::default()
            })
        })
        .collect();
    let ending = time::run(async {
        let world = World::new(scenario, removed);
        world.garble.set(script.garble);
        let weather = async {
            script.weather(&world).await;
            *world.conditions.borrow_mut() = calm.conditions;
            world.garble.set(0.0);
        };
        join(
            weather,
            join_all(outputs.iter().map(|output| script.play(&world, output))),
        )
        .await;
        join_all(outputs.iter().map(|output| script.conclude(&world, output))).await;
        let commands = outputs.iter().map(|output| output.commands.get().1).sum();
        Ending {
            seconds: world.now_s(),
            invocations: world.bill.borrow().invocations,
            commands,
        }
    });
    let broken: Vec<_> = outputs
        .iter()
        .flat_map(|output| output.broken.take())
        .collect();
    if broken.is_empty() {
        Ok(ending)
    } else {
        Err(Failure { seed, broken })
    }
}

fn draw_scenario(dice: &mut SmallRng) -> Scenario {
    let mut conditions = Conditions {
        seed: dice.random(),
        ..Conditions::default()
    };
    conditions.link = pick(dice, [10e6, 75e6, 300e6]);
    conditions.client_link = pick(dice, [2.5e6, 2.5e6, 1e5]);
    conditions.client_round_trip = Duration::from_millis(pick(dice, [0, 80, 400]));
    conditions.reads_per_second = pick(dice, [5500, 200]);
    conditions.functions.memory_bytes = pick(dice, [64 << 20, 128 << 20]);
    conditions.functions.concurrency = pick(dice, [1, 3, 8, 20]);
    conditions.functions.timeout = Duration::from_secs(pick(dice, [60, 900]));
    let mut scenario = Scenario {
        input_file_bytes: pick(dice, [3_000_000, 50_000_000, 1_000_000_000]),
        keys: pick(dice, Keys::ALL).1,
        jobs: pick(dice, [1, 1, 1, 1, 1, 1, 2, 4]),
        workers: pick(dice, [None, Some(conditions.functions.concurrency)]),
        passes: pick(dice, [None, Some(2), Some(3), Some(3), Some(4)]),
        whole_cores: true,
        ..Scenario::new(
            pick(dice, [100, 5_000_000, 60_000_000, 200_000_000, 400_000_000]),
            conditions,
        )
    };
    scenario.plan = Some(
        scenario
            .planned()
            .expect("every size drawn can be sorted in every number of passes drawn"),
    );
    scenario
}

/// Switches each fault on in a quarter of histories.
fn draw_faults(dice: &mut SmallRng, mut conditions: Conditions) -> Conditions {
    conditions.functions.pause_for = Duration::from_secs(pick(dice, [5, 50, 800, 1000]));
    conditions.functions.mass_kill_after = Duration::from_secs_f64(dice.random_range(0.0..10.0));
    let (functions, store) = (&mut conditions.functions, &mut conditions.faults);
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
        (&mut store.slow_down, 0.3),
        (&mut store.internal_error, 0.1),
        (&mut store.stall, 0.02),
        (&mut store.slow_ack, 0.05),
        (&mut store.cut_body, 0.1),
        (&mut store.flip_byte, 0.02),
        (&mut store.lost_reply, 0.3),
        (&mut store.conflict, 0.2),
        (&mut store.request_timeout, 0.2),
        (&mut store.short_page, 0.5),
        (&mut store.failed_delete, 0.5),
        (&mut store.lose_object, 0.03),
        (&mut store.corrupt_object, 0.03),
    ];
    for (share, most) in shares {
        *share = if dice.random_bool(0.25) {
            dice.random_range(0.0..most)
        } else {
            0.0
        };
    }
    conditions
}

fn pick<T: Copy, const N: usize>(dice: &mut SmallRng, options: [T; N]) -> T {
    *options.choose(dice).expect("there are options")
}

/// A spell of trouble for everyone.
#[derive(Clone, Copy, PartialEq)]
enum Spell {
    Storm,
    RateCut,
    Outage,
    ExpiredCredentials,
    /// Every worker dies, as if every cell were one that always fails.
    Plague,
}

#[derive(Clone, Copy, PartialEq)]
enum Command {
    Sort,
    Restart,
    Cancel,
    ReplaceInput,
}

/// What happens to a command, this many seconds after it began.
#[derive(Clone, Copy)]
enum Mishap {
    None,
    Dies(f64),
    SleepsForAnHour(f64),
}

/// All that is done to each job.
struct Script {
    /// Each spell, the time before it and its length.
    spells: Vec<(Spell, f64, f64)>,
    /// Each laptop runs its commands one after another, each after a wait.
    laptops: Vec<Vec<(f64, Command, Mishap)>>,
    garble: f64,
    /// How long the faults last after the last spell.
    tail_s: f64,
}

impl Script {
    fn draw(dice: &mut SmallRng, scenario: &Scenario) -> Self {
        let plan = scenario.plan.as_ref().expect("the scenario is planned");
        let share_s = scenario.bytes as f64 / f64::from(plan.workers) / scenario.conditions.link;
        let length_s = plan.passes() as f64 * (1.5 * share_s + 2.0) * f64::from(scenario.jobs);
        let spell = |dice: &mut SmallRng| {
            let spell = pick(
                dice,
                [
                    Spell::Storm,
                    Spell::RateCut,
                    Spell::Outage,
                    Spell::ExpiredCredentials,
                    Spell::Plague,
                ],
            );
            (
                spell,
                dice.random_range(0.0..length_s),
                pick(dice, [2.0, 10.0, 60.0, 60.0, 1000.0]),
            )
        };
        let spells = (0..pick(dice, [0, 0, 1, 2])).map(|_| spell(dice)).collect();
        let mishap = |dice: &mut SmallRng| {
            let at_s = dice.random_range(0.0..length_s);
            pick(
                dice,
                [
                    Mishap::None,
                    Mishap::None,
                    Mishap::Dies(at_s),
                    Mishap::Dies(at_s / 3.0),
                    Mishap::SleepsForAnHour(at_s),
                ],
            )
        };
        let mut laptops = vec![
            (0..pick(dice, [1, 2, 5]))
                .map(|_| (0.0, Command::Sort, mishap(dice)))
                .collect(),
        ];
        for _ in 0..pick(dice, [0, 0, 1, 2]) {
            let command = pick(
                dice,
                [
                    Command::Sort,
                    Command::Restart,
                    Command::Cancel,
                    Command::ReplaceInput,
                ],
            );
            let wait_s = dice.random_range(0.0..length_s) * pick(dice, [0.0, 1.0, 1.0, 1.0]);
            laptops.push(vec![(wait_s, command, mishap(dice))]);
        }
        Self {
            spells,
            laptops,
            garble: if dice.random_bool(0.05) { 0.02 } else { 0.0 },
            tail_s: 3.0 * length_s,
        }
    }

    fn has(&self, command: Command) -> bool {
        self.laptops
            .iter()
            .flatten()
            .any(|(_, other, _)| *other == command)
    }

    async fn weather(&self, world: &World) {
        for &(spell, wait_s, length_s) in &self.spells {
            sleep(wait_s).await;
            let mut changed = world.scenario.conditions.clone();
            let StoreFaults {
                slow_down,
                rate_left,
                outage,
                expired_credentials,
                ..
            } = &mut changed.faults;
            match spell {
                Spell::Storm => *slow_down = 0.9,
                Spell::RateCut => *rate_left = 0.1,
                Spell::Outage => *outage = true,
                Spell::ExpiredCredentials => *expired_credentials = true,
                Spell::Plague => changed.functions.kill_mid_upload = 1.0,
            }
            let usual = world.conditions.replace(changed);
            sleep(length_s).await;
            world.conditions.replace(usual);
        }
        sleep(self.tail_s).await;
    }

    async fn play(&self, world: &Rc<World>, output: &Rc<Output>) {
        let laptop = async |commands: &Vec<(f64, Command, Mishap)>| {
            for &(wait_s, command, mishap) in commands {
                sleep(wait_s).await;
                let mut run = pin!(self.run(world, output, command));
                match mishap {
                    Mishap::Dies(at_s) => drop(within(at_s, run).await),
                    Mishap::SleepsForAnHour(at_s) if within(at_s, &mut run).await.is_some() => {}
                    Mishap::SleepsForAnHour(_) => drop(sleep(3600.0).then(|()| run).await),
                    Mishap::None => drop(run.await),
                }
            }
        };
        join_all(self.laptops.iter().map(laptop)).await;
    }

    /// Runs one command, and checks what it tells its user.
    async fn run(
        &self,
        world: &Rc<World>,
        output: &Rc<Output>,
        command: Command,
    ) -> Result<(), Exit> {
        let driver = Driver::new(world, output);
        let run = async {
            match command {
                Command::ReplaceInput => output.input_version.set(output.input_version.get() + 1),
                Command::Cancel => driver.cancel().await?,
                Command::Sort | Command::Restart => {
                    let job = driver.sort(command == Command::Restart).await?;
                    let listed = output
                        .manifest
                        .borrow()
                        .as_ref()
                        .is_some_and(|listed| Rc::ptr_eq(listed, &job));
                    output.require(listed, "success was reported without the job's manifest");
                    driver
                        .clean_up(&job, &Outcome::Committed { manifest_crc32: 0 })
                        .await?;
                }
            }
            Ok(())
        };
        let result = within(DEADLINE_S, run).await;
        output.require(result.is_some(), "a command never ended");
        if let Some(Err(Exit::Over(_))) = result {
            let meddled = [Command::Restart, Command::Cancel, Command::ReplaceInput]
                .iter()
                .any(|&other| self.has(other));
            output.require(
                meddled || self.garble > 0.0,
                "a job failed for good, after faults that it should survive",
            );
        }
        result.unwrap_or(Ok(()))
    }

    /// With the faults over, the same command must finish the job, or `--restart` must if the job is over.
    async fn conclude(&self, world: &Rc<World>, output: &Rc<Output>) {
        let mut result = self.run(world, output, Command::Sort).await;
        if matches!(result, Err(Exit::Over(_))) {
            result = self.run(world, output, Command::Restart).await;
        }
        // A committed result stays, even if its input has changed since.
        let is_outdated = self.has(Command::ReplaceInput) && matches!(result, Err(Exit::Over(_)));
        output.require(
            result.is_ok() || is_outdated,
            &format!("the job did not finish once the faults had stopped: {result:?}"),
        );
        output.require(output.manifest.borrow().is_some(), "there is no result");
        world.launcher.drain().await;
        output.check_result();

        // A worker that is killed between a late write and its look at the outcome leaves that write for `clean`.
        let driver = Driver::new(world, output);
        for job in output.generations.take() {
            let Some(outcome) = job.outcome.borrow().clone() else {
                continue;
            };
            output.require(
                driver.clean_up(&job, &outcome).await.is_ok(),
                "the clean-up failed",
            );
            let littered = job
                .cells()
                .any(|(step, cell)| job.is_litter(step, &outcome) && job.get(step, cell).is_some());
            output.require(!littered, "the clean-up left objects behind");
        }
        output.check_result();
    }
}
