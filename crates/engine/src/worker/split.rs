//! Storing the runs of each split, and the facts about it.

use skysort_core::band::KeyBounds;
use skysort_core::facts::{Bundle, Census, RowFacts, Sifted, Specimen, SplitFacts};
use skysort_core::formats::frame::{Codec, frame_bytes};
use skysort_core::formats::sealed::seal;
use skysort_core::input::{Evidence, Intake};
use skysort_core::names::{JobId, Series};
use skysort_core::plan::Blocks;
use skysort_core::records::{Block, Layout, Merger, Totals};
use skysort_core::table::FileProfile;
use skysort_core::task::{Stop, Target};

use super::cell::BlockWriter;
use super::invocation::Invocation;
use super::outbox::Outbox;
use super::pool::Pool;
use super::spills::StoredSpills;

/// Where the runs of a task go.
#[derive(Clone)]
pub(super) struct RunTarget {
    layout: Layout,
    job: JobId,
    series: Series,
    blocks: Blocks,
    first_cell: u32,
    /// What each split must show, if a stage was planned from an earlier reading.
    expected: Vec<SplitFacts>,
    /// Nothing if the task is to replace what is stored.
    stored: Option<StoredSpills>,
    outbox: Outbox,
}

/// What is known of a run before it is merged.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RunFacts {
    pub totals: Totals,
    pub bytes: u64,
    /// The size of its largest record, if they differ in size.
    pub longest_bytes: u32,
}

/// Writes the runs of one split after another.
pub(super) struct SplitWriter {
    target: RunTarget,
    blocks: BlockWriter,
    /// Of the split that is being written.
    facts: SplitFacts,
    runs: Vec<Bundle>,
}

impl RunTarget {
    /// Nothing in a job of one pass, which makes no runs.
    pub fn new(
        invocation: &Invocation,
        target: Target,
        expected: &[SplitFacts],
        outbox: &Outbox,
    ) -> Option<Self> {
        Some(Self {
            layout: invocation.layout,
            job: invocation.task.context.job,
            series: target.series,
            blocks: target.blocks?,
            first_cell: invocation.task.cells.start,
            expected: expected.to_vec(),
            stored: (!invocation.task.replace)
                .then(|| StoredSpills::new(invocation.output.clone(), outbox.halted.clone())),
            outbox: outbox.clone(),
        })
    }

    /// The facts about the split `cell` that its stage was planned from, if it has one.
    pub fn settled(&self, cell: u32) -> Option<&SplitFacts> {
        self.expected.get((cell - self.first_cell) as usize)
    }

    /// The size of a block's records.
    pub fn block_bytes(&self) -> u64 {
        self.blocks.bytes
    }

    /// Whether runs are made of packed records.
    pub fn packs(&self) -> bool {
        self.blocks.codec == Codec::Packed
    }
}

impl SplitWriter {
    /// A writer whose objects take pages from `pool`.
    pub fn new(target: RunTarget, pool: Pool) -> Self {
        Self {
            blocks: BlockWriter::new(target.layout, target.blocks, pool),
            target,
            facts: SplitFacts::default(),
            runs: Vec::new(),
        }
    }

    /// Stores the `profiles` of the files of the split `cell`.
    pub fn write_profiles(&mut self, cell: u32, profiles: &[FileProfile]) -> Result<(), Stop> {
        let id = FileProfile::id(profiles);
        self.facts.rows.profiles = Some(id);
        let name = self.target.job.profiles(self.target.series, cell, id);
        (self.target.outbox).send_spill(cell, name, seal(&profiles).into())
    }

    /// Stores the `notes` on the lines that were left out of the split `cell`.
    pub fn write_notes(&mut self, cell: u32, notes: &[String]) -> Result<(), Stop> {
        self.facts.rows.has_notes = true;
        let name = RowFacts::notes_name(self.target.job, self.target.series, cell);
        (self.target.outbox).send_spill(cell, name, seal(&notes).into())
    }

    /// Notes what the split `cell` has left out, and stores the `lines` of the rows that it has set aside.
    pub fn write_sifted(
        &mut self,
        cell: u32,
        (sifted, lines): (Sifted, Vec<u8>),
    ) -> Result<(), Stop> {
        self.facts.sifted = sifted;
        // Once a stage is stored, no other file may be than the one that it counts.
        let is_needed = !lines.is_empty()
            && (self.target.settled(cell)).is_none_or(|it| it.sifted.rejected == sifted.rejected);
        match self.target.series {
            Series::Runs(batch) if is_needed => {
                let name = sifted.rejected.name(self.target.job, batch, cell);
                self.target.outbox.send_spill(cell, name, lines.into())
            }
            _ => Ok(()),
        }
    }

    /// Notes that the split which is being written has these `keys`. An index shows those of fixed-width records.
    pub fn note_keys(&mut self, keys: Option<KeyBounds>) {
        KeyBounds::widen(&mut self.facts.keys, keys);
    }

    /// Notes the `specimen` of the split whose last run is stored next.
    pub fn set_specimen(&mut self, specimen: Option<Specimen>) {
        self.facts.specimen = specimen;
    }

    /// Notes the `census` of the keys of the split whose last run is stored next.
    pub fn set_census(&mut self, census: Vec<Census>) {
        self.facts.census = census;
    }

    /// Stores the next run of the split `cell`, whose records `merger` gives. The last one comes with
    /// the split's `evidence`.
    pub fn write<S, B>(
        &mut self,
        cell: u32,
        run: RunFacts,
        evidence: Option<Evidence>,
        mut merger: Merger<S, B>,
    ) -> Result<(), Stop>
    where
        S: Iterator<Item = Result<Block<B>, Stop>>,
        B: AsRef<[u8]>,
    {
        let RunTarget { job, series, .. } = self.target;
        let name = match evidence {
            Some(_) => series.name(job, cell),
            None => series.spill_name(job, cell, self.runs.len() as u32),
        };
        if let (None, Some(stored)) = (evidence, &mut self.target.stored)
            && let Some(spill) = stored.find(cell, &name, run.totals)?
        {
            self.count(run, spill.stored_bytes, spill.rows.index_bytes);
            self.note_keys(spill.keys);
            return Ok(());
        }
        let intake = Intake {
            totals: run.totals,
            residue: evidence.map_or(0, |evidence| evidence.residue()),
        };
        let (mut object, index) = (self.blocks).write(
            &name,
            Some(intake),
            run.longest_bytes,
            (&mut merger, None),
            |_| {},
        )?;
        let index_bytes = frame_bytes(&index) as u32;
        self.count(run, object.bytes(), index_bytes);
        self.note_keys(
            index
                .last_key()
                .map(|last| KeyBounds::new(index.first_key(), last)),
        );
        let Some(evidence) = evidence else {
            let spill = SplitFacts {
                totals: run.totals,
                stored_bytes: object.bytes(),
                keys: self.facts.keys.clone(),
                rows: RowFacts {
                    index_bytes,
                    ..RowFacts::default()
                },
                ..SplitFacts::default()
            };
            object.label = Some(spill.label(&name));
            return self.target.outbox.send_spill(cell, name, object);
        };
        let mut facts = self.finish(cell, evidence)?;
        if !facts.census.is_empty() && !facts.fits_a_label() {
            facts.is_census_apart = true;
            let census = seal(&std::mem::take(&mut facts.census));
            let name = SplitFacts::census_name(job, series, cell);
            (self.target.outbox).send_spill(cell, name, census.into())?;
        }
        object.label = Some(facts.label(&name));
        self.target.outbox.send_split(cell, object, facts)
    }

    fn count(&mut self, run: RunFacts, stored_bytes: u64, index_bytes: u32) {
        self.runs.push(Bundle {
            runs: 1,
            totals: run.totals,
            bytes: run.bytes,
        });
        self.facts.stored_bytes += stored_bytes;
        if !self.target.layout.is_fixed() {
            let rows = &mut self.facts.rows;
            rows.longest_bytes = rows.longest_bytes.max(run.longest_bytes);
            rows.index_bytes = rows.index_bytes.max(index_bytes);
        }
    }

    /// The facts about the split `cell`, if they are those that its stage was planned from.
    fn finish(&mut self, cell: u32, evidence: Evidence) -> Result<SplitFacts, Stop> {
        let runs = std::mem::take(&mut self.runs);
        let all = Bundle::join(&runs);
        let facts = SplitFacts {
            totals: all.totals,
            bytes: all.bytes,
            spills: all.runs - 1,
            evidence,
            bundles: Bundle::gather(&runs),
            ..std::mem::take(&mut self.facts)
        };
        let reading =
            |facts: &SplitFacts| (facts.totals, facts.evidence, facts.spills, facts.sifted);
        match self.target.settled(cell) {
            Some(settled) if reading(settled) != reading(&facts) => Err(Stop::Retry(format!(
                "a split was not read as it was at first: it had {}, and now has {}",
                settled.totals, facts.totals
            ))),
            _ => Ok(facts),
        }
    }
}
