//! Plans with [ready runs](ReadyRun): the earlier passes are sized for the rest of the input, and the last for all of it.

use super::cutting::Cutting;
use super::search::{self, Choice};
use super::{Encoding, Problem, sizing};
use crate::budget::Budget;

use crate::input::{Findings, FoundResults, Ready, ReadyRun, Unready};
use crate::plan::Plan;
use crate::platform::Platform;

use crate::records::Ties;

/// The processor seconds that a merge with ready runs takes more for a GB, to check their order and to count.
pub const COUNT_S: f64 = 0.15;
/// A result is sorted again only if that is this much better, which is more than the error of a forecast.
const MERGING_BONUS: f64 = 0.1;
/// How many results a plan names that it sorts again.
const MOST_OTHERS: usize = 20;

impl Problem {
    /// What is left to sort beside the `ready` runs.
    pub(super) fn without(&self, ready: &Ready) -> Self {
        if ready.runs.is_empty() {
            return *self;
        }
        let gaps = ready.gaps(self.input_weight);
        let input_weight: u64 = gaps.map(|(_, it)| it.end - it.start).sum();
        // The size of rows is only an estimate, which must not make some of none, or none of some.
        let bytes = (self.bytes.saturating_sub(ready.bytes()).max(1)) * input_weight.min(1);
        let ready_bytes: u64 = ready.runs.iter().filter_map(|it| it.encoded_bytes).sum();
        let stored_bytes = self.bytes as f64 / self.input.ratio - ready_bytes as f64;
        Self {
            bytes,
            weight: match self.layout.is_fixed() {
                true => input_weight,
                false => bytes.max(input_weight),
            },
            input_weight,
            input: match self.layout.is_fixed() {
                true => self.input,
                false => Encoding {
                    ratio: bytes.max(1) as f64 / stored_bytes.max(1.0),
                    ..self.input
                },
            },
            files: self.files - ready.files(),
            ..*self
        }
    }

    /// How the sources of the last merge cross a link on average, if those beside the `ready` runs are stored as `own`.
    pub(super) fn blend(&self, own: Encoding, ready: &Ready) -> Encoding {
        let own_bytes = self.without(ready).bytes as f64;
        let mut stored_bytes = own_bytes / own.ratio;
        let mut work = own_bytes * (own.decode_s + own.packing_s(Encoding::PLAIN));

        for run in &ready.runs {
            stored_bytes += run.encoded_bytes.unwrap_or(run.bytes) as f64;
            work += run
                .encoded_bytes
                .map_or(0.0, |_| run.bytes as f64 * self.ready_decode_s);
        }
        Encoding {
            ratio: self.bytes as f64 / stored_bytes,
            decode_s: work / self.bytes as f64 + COUNT_S,
            ..Encoding::PLAIN
        }
    }
}

/// The best plan, which merges as many of the `found` results as pays.
pub(super) fn best(problem: &Problem, platform: &Platform, found: &FoundResults) -> Option<Plan> {
    let sound = found.results.iter().filter(|it| it.obstacle().is_none());
    let mut largest = Vec::from_iter(sound.map(|it| &it.run));
    largest.sort_by_key(|run| std::cmp::Reverse(run.bytes));
    // Each run costs every merger a stream, so the smallest are the first to be sorted instead.
    let most = largest.len().min(platform.streams as usize / 2);
    let counts = std::iter::successors(Some(most), |&count| (count > 0).then_some(count / 2));
    let plans = counts.filter_map(|count| {
        let mut runs = Vec::from_iter(largest[..count].iter().map(|&run| ReadyRun {
            // The search copies a plan many thousand times.
            folder: String::new(),
            findings: Findings::default(),
            ..run.clone()
        }));
        runs.sort_by_key(|run| run.files.start);
        let plan = search::best_with(problem, platform, &runs)?;
        let merged_share = plan.ready.bytes() as f64 / problem.bytes.max(1) as f64;
        let rank = search::rank(problem, platform, &plan) * (1.0 - MERGING_BONUS * merged_share);
        Some((rank, plan))
    });
    let mut plan = plans.min_by(|a, b| a.0.total_cmp(&b.0))?.1;
    plan.ready.profile = found.profile.clone().filter(|_| plan.runs == 0);
    let Ready { runs, others, .. } = &mut plan.ready;
    for result in &found.results {
        let folder = &result.run.folder;
        match runs.iter_mut().find(|it| it.files == result.run.files) {
            Some(run) => run.clone_from(&result.run),
            None if others.len() == MOST_OTHERS || others.iter().any(|it| it.0 == *folder) => {}
            None => others.push((
                folder.clone(),
                result.obstacle().unwrap_or(Unready::Quicker),
            )),
        }
    }
    Some(plan)
}

/// The plan that follows from `choice` and merges these `runs`, if it fits.
pub(super) fn plan(
    problem: &Problem,
    platform: &Platform,
    choice: &Choice,
    runs: &[ReadyRun],
) -> Option<Plan> {
    if runs.is_empty() {
        return sizing::plan(problem, platform, choice);
    }
    let ready = Ready {
        runs: runs.to_vec(),
        probes: choice.probes,
        ..Ready::default()
    };
    let rest = problem.without(&ready);
    // No run and no group may span the place of a ready run, and runs of several batches take a middle pass.
    let gaps = ready.gaps(problem.input_weight).count() as u32;
    if choice.has_backups || gaps == 0 && choice.passes > 2 || gaps > 1 && choice.passes == 2 {
        return None;
    }
    let mut plan = match gaps {
        0 => Plan {
            runs: 0,
            ..sizing::one_pass(&rest, platform, choice.last_memory)?
        },
        _ => {
            let rest = Problem {
                file_bytes: None,
                ties: Ties::default(),
                least_part_bytes: 0,
                ..rest
            };
            let early = Choice {
                workers: choice.workers.min(choice.sorters),
                joins: false,
                per_file: 1,
                ..*choice
            };
            sizing::plan(&rest, platform, &early)?
        }
    };
    let own_fan_in = plan.merges.pop().map_or(1, |it| it.fan_in);
    let fan_in = own_fan_in + 2 * gaps.saturating_sub(1) + runs.len() as u32;
    let fan_ins = Vec::from_iter(plan.merges.iter().map(|it| it.fan_in).chain([fan_in]));
    let reserved_bytes = ready.displaced_bytes(&problem.layout, choice.last_memory);
    let less = |bytes: u64| bytes.checked_sub(reserved_bytes);
    let narrowed = Choice {
        last_memory: less(choice.last_memory).filter(|_| fan_in <= platform.streams)?,
        ..*choice
    };
    let smaller = Platform {
        memory_bytes: less(platform.memory_bytes)?,
        ..*platform
    };
    let all = Problem {
        weight: rest.weight,
        ..*problem
    };
    let mut last =
        sizing::merges(&all, &smaller, &narrowed, plan.runs.max(1), &fan_ins, true)?.pop()?;
    (last.fan_in, last.memory_bytes) = (own_fan_in, Some(choice.last_memory));
    plan.merges.push(last);
    (plan.workers, plan.ties, plan.ready) = (choice.workers, problem.ties, ready);
    let pass = plan.merges.len();
    let shards = Cutting::new(problem, platform, &plan, pass).best_shards(choice.workers);
    plan.merges[pass - 1].shards = shards.div_ceil(choice.shard_thrift);
    // Whoever places cuts holds the pins of all the runs' files.
    let budget = Budget::new(problem.layout, plan.most_memory_bytes());
    (pin_bytes(&plan.ready) * HELD_PIN_FACTOR <= budget.usable_bytes() / 2).then_some(plan)
}

/// How many times their stored size pins take while they are parsed.
const HELD_PIN_FACTOR: u64 = 5;

/// About how much of the job's list of files is that of the `ready` runs.
pub fn pin_bytes(ready: &Ready) -> u64 {
    100 * ready.files() + 30 * ready.runs.iter().map(|it| it.marks).sum::<u64>()
}
