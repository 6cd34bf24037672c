//! Having every part read back and tallied: in the driver, or on workers if that is sooner done.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use skysort_core::attempts::Remakes;
use skysort_core::commit::{Finding, InspectTask, Inspection, Publishing};
use skysort_core::formats::session::{AttemptEntry, Fate, Reason};
use skysort_core::step::{Kind, Span, Step};
use skysort_core::task::{Stop, Work};

use super::dividing::{Round, are_too_many_for_a_driver, unless_given_up};
use super::{Committer, MAX_REPAIRS};
use crate::commit::{Draft, Indexed, Keep, Tally};
use crate::driver::run::{Run, RunResults};
use crate::driver::sessions::{RECORDS_AT_ONCE, records_at_once};
use crate::error::{ErrorKind, Result};

/// How much of the parts a driver downloads for one check. Records stay off its link, but a blank or
/// a tiny part is not worth a worker.
pub(super) const DOWNLOAD_BYTES: u64 = 64 << 10;
/// Among parts that are planned to be this large, hardly any is small enough for that.
const LARGE_PART_BYTES: u64 = 4 << 20;
/// The most parts that a driver looks at, or that one worker reads and reports on.
const MOST_INSPECTED: usize = 256;
/// Workers tally while up to this many parts are being read. Their receipts must then fit a task.
pub(super) const MOST_READ_ASIDE: usize = 2000;
/// A worker is not started for less reading than this. Each is one more that can freeze or be lost
/// at the very end of the job.
const LEAST_INSPECTING_S: f64 = 0.3;
/// The share of a longest span that a worker's parts should take, as their size is an estimate.
const INSPECTING_SHARE: f64 = 0.25;

impl Committer<'_> {
    /// Tallies the parts once each has been read back, and stores the manifest if there is one to
    /// `publish`.
    pub(super) async fn tally(&mut self, publish: Option<(u32, Option<Draft>)>) -> Result<Tally> {
        let (crc32, fresh) = publish.unzip();
        let (mut fresh, mut rounds) = (fresh.flatten(), 0);
        loop {
            let may_tally = rounds == 0 && crc32.is_none();
            if let Some(tally) = self.read_unread(may_tally).await? {
                return Ok(tally);
            }
            let (manifest, sheets) = match fresh.take() {
                Some(Draft::AtHand(manifest)) => (Some(manifest), None),
                Some(Draft::OnSheets(sheets)) => (None, Some(sheets)),
                None => (None, None),
            };
            let is_delegated = self.is_worth_delegating();
            let delegated = match crc32 {
                _ if !is_delegated => None,
                None => self.tally_on_workers(None).await?,
                Some(crc32) => {
                    match Box::pin(self.finish_publishing(crc32, sheets.is_none())).await? {
                        None => Box::pin(self.publish_on_workers(crc32, sheets)).await?,
                        checked => checked,
                    }
                }
            };
            let tally = match delegated {
                Some(tally) => tally,
                None => {
                    self.load_recorded_receipts().await;
                    match crc32 {
                        None => self.parts.tally().await?,
                        Some(crc32) => self.parts.publish(crc32, manifest).await?,
                    }
                }
            };
            let is_sound = matches!(tally.finding, Finding::Sound { .. });
            let (count, published) = (self.parts.expected.parts, crc32.is_some());
            tracing::info!(
                count,
                is_delegated,
                published,
                is_sound,
                "tallied the parts"
            );
            match tally.finding {
                Finding::Unread(cells) if rounds < MAX_REPAIRS => self.parts.doubt(cells),
                _ => return Ok(tally),
            }
            rounds += 1;
        }
    }

    /// Has only the last check made, if the commit `is_inherited` from a driver of this relay that got as
    /// far as that. A manifest's index is stored once it has been read back. Gives only a sound tally.
    async fn finish_publishing(&mut self, crc32: u32, is_inherited: bool) -> Result<Option<Tally>> {
        let is_own = |it: Indexed| it.index.job == self.job.id && it.index.whole().crc32 == crc32;
        let may_be_stored = is_inherited && self.client.is_successor();
        if !(may_be_stored && Indexed::open(&self.output.store).await?.is_some_and(is_own)) {
            return Ok(None);
        }
        let is_sound = |it: &Tally| matches!(it.finding, Finding::Sound { manifest_crc32, .. } if manifest_crc32 == crc32);
        let tally = self.tally_on_workers(Some(Publishing::Recheck)).await?;
        Ok(tally.filter(is_sound))
    }

    /// Adds the receipts that the workers of earlier drivers have left, the first time that it is
    /// called.
    pub(super) async fn load_earlier_receipts(&mut self) -> Result<()> {
        // A local part is read in less time than it was written in.
        if !std::mem::take(&mut self.lacks_earlier_receipts) || self.output.store.is_local() {
            return Ok(());
        }
        let table = &self.ledger.table;
        let remakes = Remakes::of(table);
        let mut remade = remakes.cells();
        remade.retain(|cell| !self.parts.has_receipt(*cell));
        let keep = match are_too_many_for_a_driver(&self.fleet.platform, self.parts.expected.parts)
        {
            true => Keep::Notes,
            false => Keep::Receipts,
        };
        if !self.parts.load_receipts(keep).await? {
            let tickets = table.tickets(has_receipts(table.passes())).into_iter();
            let sessions = self.ledger.recorder.sessions();
            let earlier =
                tickets.filter(|it| it.session != table.session() && !sessions.is_barren(*it));
            let records = Vec::from_iter(earlier.map(|ticket| ticket.to_string()));
            self.parts
                .load_records(&records, records_at_once(records.len()), keep)
                .await;
        }
        self.parts.doubt(remade.iter().copied());
        self.load_receipts_of_remade(&remade, &remakes).await;
        Ok(())
    }

    /// Adds those receipts for the `remade` cells that can vouch for them, so that no driver has a part
    /// read again that was read for the one before.
    async fn load_receipts_of_remade(&mut self, remade: &BTreeSet<u32>, remakes: &Remakes) {
        let table = &self.ledger.table;
        let has_receipts = has_receipts(table.passes());
        let may_have_read = |it: &AttemptEntry| match it.kind {
            Kind::Tally => !remade.is_empty(),
            _ => remade.range(it.parts()).next().is_some(),
        };
        let mut tickets = table.tickets(|it| has_receipts(it) && may_have_read(it));
        let sessions = self.ledger.recorder.sessions();
        tickets.retain(|it| it.session != table.session() && !sessions.is_barren(*it));
        let records = Vec::from_iter(tickets.iter().map(ToString::to_string));
        let mut found = self
            .parts
            .read_records(&records, records_at_once(records.len()));
        while let Some((at, (cell, receipt))) = found.next().await {
            if remade.contains(&cell) && remakes.can_vouch(tickets[at], cell) {
                self.parts.accept(cell, receipt);
                self.inspected.insert(cell);
            }
        }
    }

    /// Adds the receipts that this driver's workers have left out of their replies.
    pub(super) async fn load_recorded_receipts(&mut self) {
        let records = self.ledger.record_names(has_receipts(self.passes));
        self.parts.load_recorded(&records, RECORDS_AT_ONCE).await;
    }

    /// Has each part read that has no receipt, because its worker was killed or overtaken before it
    /// could give one. Gives nothing if they then all have one, unless it `may_tally` them meanwhile, and
    /// that has found them sound.
    async fn read_unread(&mut self, may_tally: bool) -> Result<Option<Tally>> {
        // The tally reads those of a local folder, which has no CRCs.
        if self.output.store.is_local() || self.parts.unread().is_empty() {
            return Ok(None);
        }
        self.load_earlier_receipts().await?;
        if may_tally {
            Box::pin(self.recheck_joined()).await?;
        }
        let mut unread = self.parts.unread();
        let earlier = self.earlier_damage(&unread).await;
        if let Some(damaged) = self.take_in(earlier) {
            return Ok(Some(damaged));
        }
        let mut inspected = BTreeMap::new();
        if self.part_bytes < LARGE_PART_BYTES && unread.len() <= MOST_INSPECTED {
            inspected = self
                .parts
                .read(&unread, RECORDS_AT_ONCE, Duration::MAX)
                .await?;
            unread.retain(|cell| !inspected.contains_key(cell));
            // Damage waits for all the rest, so that one round of repairs will do.
            let sound = inspected.extract_if(.., |_, it| matches!(it, Inspection::Sound(_)));
            self.take_in(sound.collect());
        }
        let is_few = (1..=MOST_READ_ASIDE).contains(&unread.len());
        if may_tally && is_few && inspected.is_empty() && self.is_worth_delegating() {
            tracing::info!(
                parts = unread.len(),
                "workers read the parts that have no receipt, beside the tally"
            );
            let round = self.ranges(None, &unread);
            let editions = self.parts.editions.clone();
            let results = unless_given_up(self.inspect_on_workers(&unread, Some(&round)).await?)?;
            if let Some(RunResults {
                inspected, tallied, ..
            }) = results
            {
                if let Some(damaged) = self.take_in(inspected) {
                    return Ok(Some(damaged));
                }
                unread = self.parts.unread();
                let is_as_tallied = unread.is_empty() && editions == self.parts.editions;
                let tally = self.add_up(&round, tallied)?;
                if is_as_tallied && matches!(tally.finding, Finding::Sound { .. }) {
                    return Ok(Some(tally));
                }
            }
        }
        while let parts @ 1.. = unread.len() {
            tracing::info!(parts, "workers read the parts that have no receipt");
            match self.inspect_on_workers(&unread, None).await? {
                Err(Stop::Ended) => return Ok(Some(Finding::Unread(unread).into())),
                results => inspected.append(&mut results?.inspected),
            }
            unread.retain(|cell| !inspected.contains_key(cell));
            if unread.len() == parts {
                return Err(ErrorKind::Worker
                    .error("the workers that read the result did not report on it"));
            }
        }
        Ok(self.take_in(inspected))
    }

    /// What the workers of earlier drivers have found wrong with the `unread` parts, the first time
    /// that it is called. A shift may be too short both to have a part read and to repair it.
    async fn earlier_damage(&mut self, unread: &[u32]) -> BTreeMap<u32, Inspection> {
        if !std::mem::take(&mut self.inherits_findings) || unread.is_empty() {
            return BTreeMap::new();
        }
        let records = self.ledger.record_names(|it| it.kind == Kind::Tally);
        let mut found = self.parts.read_damage(&records, RECORDS_AT_ONCE).await;
        found.retain(|cell, _| unread.binary_search(cell).is_ok());
        found
    }

    /// Keeps the receipts of the parts that were `inspected`, and gives the damage among them.
    fn take_in(&mut self, inspected: BTreeMap<u32, Inspection>) -> Option<Tally> {
        self.inspected.extend(inspected.keys());
        self.parts.take_in(inspected).map(Tally::from)
    }

    /// Has the parts of `cells` read, and any `tally` made at the same time.
    async fn inspect_on_workers(
        &mut self,
        cells: &[u32],
        tally: Option<&Round>,
    ) -> Result<Result<RunResults, Stop>> {
        let platform = &self.fleet.platform;
        let part_s = platform.latency_s + self.part_bytes as f64 / platform.link_bytes_per_s;
        let parts_in = |seconds: f64| (seconds / part_s) as usize;
        let most = parts_in(platform.longest_span_s() * INSPECTING_SHARE);
        let free_slots = self
            .most_workers()
            .saturating_sub(self.ledger.table.running());
        let share = cells.len().div_ceil(free_slots.max(1) as usize);
        let each = share
            .max(parts_in(LEAST_INSPECTING_S))
            .min(most)
            .clamp(1, MOST_INSPECTED);
        let shares = Vec::from_iter(cells.chunks(each));
        let step = Step {
            opens: 2 * each as u32,
            ..Step::new(
                Kind::Tally,
                shares.len() as u32,
                each as u64 * self.part_bytes,
            )
        };
        let (expected, is_listed) = (self.parts.expected.clone(), self.parts.listed.is_some());
        let editions = self.parts.editions.clone();
        let memory_bytes = match is_listed {
            true => self.memory_for(expected.parts).min(platform.memory_bytes),
            false => 0,
        };
        let mut steps = vec![self.after_the_passes(step, memory_bytes)];
        steps.extend(tally.map(|round| round.step.clone()));
        let mut work = |span: &Span| match tally.filter(|_| span.step > 0) {
            Some(round) => round.work(span),
            None => Work::Inspect(InspectTask {
                expected: expected.clone(),
                cells: shares[span.cells.start as usize].to_vec(),
                editions: editions.clone(),
                is_listed,
            })
            .lightened(),
        };
        let run = Run {
            is_committed: true,
            reads_parts: true,
            ..self.run_of(&steps, &mut work)
        };
        self.client.run(self.fleet, run, self.ledger).await
    }

    /// `step`, for the last pass's warm workers if they have `memory_bytes`.
    pub(super) fn after_the_passes(&self, step: Step, memory_bytes: u64) -> Step {
        let pass = self.passes - 1;
        let shows_fault =
            |it: &AttemptEntry| it.fate == Fate::Lost || it.reason == Reason::Speculation;
        Step {
            // Each run has a new scheduler, which has not seen the faults of the passes.
            is_backed_up: !self.ledger.table.tickets(shows_fault).is_empty(),
            pass: pass as u8,
            memory_bytes: Some(self.job.plan.memory_of(pass).max(memory_bytes)),
            ..step
        }
    }
}

/// Whether the record of an attempt can hold receipts, in a job of so many `passes`.
pub(super) fn has_receipts(passes: usize) -> impl Fn(&AttemptEntry) -> bool {
    move |it| it.makes_parts(passes) || it.kind == Kind::Tally && usize::from(it.pass) + 1 == passes
}
