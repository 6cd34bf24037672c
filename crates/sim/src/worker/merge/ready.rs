//! What a merger does about ready runs: the requests that find their files and their places, and each file's opening.

use std::ops::Range;

use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::unseal;
use skysort_core::group::Group;
use skysort_core::input::{Ready, ReadyRun, Window};
use skysort_core::names::Series;
use skysort_core::planner::pin_bytes;
use skysort_core::task::Stop;
use skysort_engine::store::READS_OF_DAMAGE;
use skysort_engine::worker::{OldFile, input_stop, is_checked};

use super::super::{Worker, side_by_side};
use crate::records::{Flaws, Marker, PROBE};
use crate::store::etag_version;

/// The ready runs of one span.
#[derive(Default)]
pub struct OldRuns {
    pub ready: Ready,
    /// For each run, the number of the first file that the span may draw on, and the files from there on.
    files: Vec<(u32, Vec<OldFile>)>,
    is_checked: bool,
}

impl OldRuns {
    /// The `object`th file of `run`.
    pub fn file(&self, run: usize, object: u32) -> OldFile {
        let (first, files) = &self.files[run];
        files[(object.saturating_sub(*first) as usize).min(files.len() - 1)].clone()
    }
}

impl Worker<'_> {
    /// Reads the pins, and probes the runs. Run `r` has this `shares(r)` of its records in the span.
    pub(super) async fn find_old_runs(
        &self,
        group: &Group,
        shares: impl Fn(usize) -> Range<f64>,
    ) -> Result<OldRuns, Stop> {
        if !group.has_ready_runs() {
            return Ok(OldRuns::default());
        }
        let invocation = self.invocation;
        // A real merger finds these with its cuts, which have no bytes here.
        let (tenant, context) = (&self.machine.tenant, &invocation.task.context);
        let read = |name: &str| tenant.read(&(tenant.output() + name)).ok_or(Stop::Ended);
        let job: Job = unseal(&read(&context.generation.expect("it is a sort").job())?)
            .map_err(|_| Stop::Ended)?;
        let files = |(number, run): (usize, &ReadyRun)| {
            let (count, share) = ((run.files.end - run.files.start) as f64, shares(number));
            let [first, last] =
                [share.start, share.end].map(|it| (it * count).min(count - 1.0) as u64);
            let Window {
                mut files,
                excerpts,
            } = job
                .files
                .window(run.files.start + first..run.files.start + last + 1);
            for (excerpt, wanted) in excerpts {
                let frames = read(&excerpt.name)?
                    .slice(excerpt.bytes.start as usize..excerpt.bytes.end as usize);
                files.extend(
                    excerpt
                        .decode(&frames)
                        .expect("it is as stored")
                        .drain(wanted),
                );
            }
            let files = files
                .iter()
                .map(|pin| OldFile::new(&invocation.stores, &job.input, pin));
            Ok((first as u32, files.collect::<Result<_, _>>()?))
        };
        let runs = OldRuns {
            files: (job.plan.ready.runs.iter().enumerate().map(files))
                .collect::<Result<_, Stop>>()?,
            is_checked: is_checked(invocation, group),
            ready: job.plan.ready,
        };
        let shard = invocation.task.cells.start / group.cuts_per_shard;
        self.read_all(vec![self.object(Series::Cuts(group.id), shard)])
            .await?;
        self.download(pin_bytes(&runs.ready) / u64::from(group.shards()), 1)
            .await;
        for _ in 0..runs.ready.probes * u8::from(!runs.is_checked) {
            let plain =
                (runs.files.iter().map(|it| &it.1[0])).filter(|it| it.pin.zstd_bytes.is_none());
            side_by_side(
                Vec::from_iter(plain.map(|file| self.read_old(file.clone(), false))).into_iter(),
            )
            .await?;
        }
        Ok(runs)
    }

    /// Opens the `object`th file of one of the old `runs`.
    pub(super) async fn open_old(
        &self,
        runs: &OldRuns,
        run: usize,
        object: u32,
    ) -> Result<(), Stop> {
        let file = runs.file(run, object);
        // A merger that has begun inside a file asks the store for that file's CRC, once it comes to its end.
        if object == runs.files[run].0 + 1 && !runs.is_checked {
            (runs.file(run, object - 1).is_vouched_for().await).map_err(input_stop)?;
        }
        if runs.is_checked {
            self.read_old(file.clone(), true).await?;
            self.download(file.pin.zstd_bytes.unwrap_or(file.pin.bytes), 1)
                .await;
        }
        self.read_old(file, runs.is_checked).await
    }

    /// Reads some of `file`. Only a reading that `is_checked` knows whether it is right.
    async fn read_old(&self, file: OldFile, is_checked: bool) -> Result<(), Stop> {
        for _ in 0..4 * READS_OF_DAMAGE {
            match Marker::decode(&file.read(PROBE).await.map_err(input_stop)?) {
                Some(marker) => {
                    let is_foreign = etag_version(&file.pin.etag) != Some(marker.version.into());
                    self.inherit(Flaws::FOREIGN.when(is_foreign));
                }
                None if is_checked => continue,
                None => self.inherit(Flaws::MISREAD),
            }
            return Ok(());
        }
        Err(Stop::Wait(
            "an old file differs from one read to the next".to_owned(),
        ))
    }
}
