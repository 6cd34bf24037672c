//! Reading the small, checksummed parts of intermediates: indexes, directories and cuts. The job's
//! model is read here too.

use std::ops::Range;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::cuts::Cut;
use skysort_core::formats::Damage;
use skysort_core::formats::cut_table::CutTable;
use skysort_core::formats::frame::{FrameKind, Framer, HEADER_BYTES, Header};
use skysort_core::formats::index::Index;
use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::unseal;
use skysort_core::input::Intake;
use skysort_core::names::{JobId, Series};
use skysort_core::records::{Packed, Packer};
use skysort_core::task::{Group, Stop};

use super::invocation::Invocation;
use super::stop::{intermediate_stop, store_stop};
use crate::store::{END, READS_AT_ONCE, Store, StoreError};

/// A stored intermediate, and the cell that must be made again if it is damaged.
#[derive(Clone, Debug)]
pub struct Intermediate {
    /// Its name.
    pub name: String,
    /// The series of that cell.
    pub series: Series,
    /// Its number.
    pub cell: u32,
}

impl Intermediate {
    /// The object of `cell`.
    pub fn of_cell(invocation: &Invocation, series: Series, cell: u32) -> Self {
        Self::of_job(invocation.task.context.job, series, cell)
    }

    fn of_job(job: JobId, series: Series, cell: u32) -> Self {
        let name = series.name(job, cell);
        Self { name, series, cell }
    }

    /// An `object` of one of `group`'s sources.
    pub fn of_source(job: JobId, group: &Group, source: u32, object: u32) -> Self {
        let name = group.source_name(job, source, object);
        let (series, cell) = group.source_object(source, object);
        Self { name, series, cell }
    }

    /// What to do about a failure to read it.
    pub fn stop(&self, error: StoreError) -> Stop {
        intermediate_stop(self.series, self.cell)(error)
    }

    /// Reads and parses `range`.
    pub async fn fetch<T>(
        &self,
        invocation: &Invocation,
        range: Range<u64>,
        parse: impl Fn(Framer, &[u8]) -> Result<T, Damage>,
    ) -> Result<T, Stop> {
        self.read(&invocation.output, range, parse).await
    }

    /// The same, from the job's `store`.
    pub(crate) async fn read<T>(
        &self,
        store: &Store,
        range: Range<u64>,
        parse: impl Fn(Framer, &[u8]) -> Result<T, Damage>,
    ) -> Result<T, Stop> {
        let (framer, start) = (Framer::new(&self.name), range.start);
        let parse = |bytes: &[u8]| parse(framer.reading(start, bytes), bytes);
        let fetched = store.fetch(&self.name, range, parse).await;
        fetched.map_err(|error| self.stop(error))
    }

    /// Parses its first frame, which is seldom longer than `hint`.
    pub async fn first_frame<T>(
        &self,
        invocation: &Invocation,
        hint: u64,
        parse: impl Fn(Framer, &[u8]) -> Result<T, Damage>,
    ) -> Result<T, Stop> {
        let value_or_length = |framer, bytes: &[u8]| {
            let length = (HEADER_BYTES + Header::parse(bytes)?.payload_bytes) as u64;
            if length > hint {
                return Ok(Err(length));
            }
            parse(framer, bytes).map(Ok)
        };
        match self.fetch(invocation, 0..hint, value_or_length).await? {
            Ok(value) => Ok(value),
            // The length has not been checked yet, so it is not trusted with much memory.
            Err(length) => {
                let most_bytes = invocation.budget.index_bytes();
                if length > most_bytes && self.has_first_frame_of(invocation, length).await? {
                    return Err(too_long_keys(invocation, length));
                }
                self.fetch(invocation, 0..length.min(most_bytes), parse)
                    .await
            }
        }
    }

    /// Whether its first frame is sound and has `length`, which may be more than fits in memory.
    async fn has_first_frame_of(&self, invocation: &Invocation, length: u64) -> Result<bool, Stop> {
        let check = async {
            let mut reader = invocation.output.open(&self.name, 0..length, None).await?;
            let mut header = [0; HEADER_BYTES];
            reader.read_exact(&mut header).await?;
            let (mut crc, mut buffer) = (crc32fast::Hasher::new(), vec![0; 64 << 10]);
            while let bytes @ 1.. = reader.remaining().min(buffer.len() as u64) as usize {
                reader.read_exact(&mut buffer[..bytes]).await?;
                crc.update(&buffer[..bytes]);
            }
            let (framer, bytes) = (Framer::new(&self.name), length as usize - HEADER_BYTES);
            Ok(header == framer.header_of_crc(0, FrameKind::Meta, bytes, &crc))
        };
        let fits = !invocation.layout.is_fixed() && length <= u32::MAX.into();
        Ok(fits && check.await.map_err(|error| self.stop(error))?)
    }
}

/// What to do about `bytes` of index, which are more than a worker holds.
pub(super) fn too_long_keys(invocation: &Invocation, bytes: u64) -> Stop {
    Stop::Memory {
        error: "the keys are too long for a worker's memory to hold their index".to_owned(),
        // Other cells' indexes may be larger, and a cut reads at least two.
        enough: (invocation.budget).memory_for(|budget| budget.index_bytes() >= 2 * bytes),
    }
}

/// What to `keep` of the indexes of `objects`, in their order. Each is seldom longer than `hint`.
pub(super) async fn indexes<T>(
    invocation: &Invocation,
    objects: Vec<Intermediate>,
    hint: u64,
    keep: fn(Index) -> T,
) -> Result<Vec<T>, Stop> {
    let parse = |framer, mut bytes: &[u8]| Index::take(framer, &invocation.layout, &mut bytes);
    let read = |(number, object): (usize, Intermediate)| async move {
        Ok((
            number,
            keep(object.first_frame(invocation, hint, parse).await?),
        ))
    };
    // Unordered, so that one slow read does not hold up those behind it.
    let mut indexes: Vec<_> = stream::iter(objects.into_iter().enumerate())
        .map(read)
        .buffer_unordered(READS_AT_ONCE)
        .try_collect()
        .await?;
    indexes.sort_unstable_by_key(|(number, _)| *number);
    Ok(indexes.into_iter().map(|(_, index)| index).collect())
}

/// The cuts of `group` that have these `numbers`.
pub(crate) async fn cuts(
    store: &Store,
    job: JobId,
    group: &Group,
    numbers: Range<u32>,
) -> Result<Vec<Cut>, Stop> {
    let rows = CutTable::of(group);
    let read = async |shard| {
        let held = group.cuts_in(shard);
        let start = u64::from(numbers.start.max(held.start) - held.start);
        let end = u64::from(numbers.end.min(held.end) - held.start);
        let parse = |framer, mut bytes: &[u8]| -> Result<Vec<Cut>, Damage> {
            (start..end)
                .map(|_| rows.take(framer, &mut bytes))
                .collect()
        };
        let range = start * rows.row_bytes()..end * rows.row_bytes();
        Intermediate::of_job(job, Series::Cuts(group.id), shard)
            .read(store, range, parse)
            .await
    };
    let shards = numbers.start / group.cuts_per_shard..numbers.end.div_ceil(group.cuts_per_shard);
    Ok(try_join_all(shards.map(read)).await?.concat())
}

/// What the input behind `group` adds up to.
pub(super) async fn intake(invocation: &Invocation, group: &Group) -> Result<Intake, Stop> {
    let rows = CutTable::new(group.fan_in());
    let start = group.cuts_in(0).len() as u64 * rows.row_bytes();
    let parse = |framer: Framer, mut bytes: &[u8]| framer.take(&mut bytes);
    Intermediate::of_cell(invocation, Series::Cuts(group.id), 0)
        .fetch(invocation, start..END, parse)
        .await
}

/// A packer with the job's model. A task would be several times as large if it carried that, and
/// the driver sends thousands over a slow link.
pub async fn packer(invocation: &Invocation) -> Result<Packer, Stop> {
    let context = &invocation.task.context;
    let (Some(generation), Some(packed)) =
        (context.generation, Packed::new(&context.form.layout()))
    else {
        return Err(Stop::Abort(
            "this job's records cannot be packed".to_owned(),
        ));
    };
    let parse = |bytes: &[u8]| {
        let job: Job = unseal(bytes)?;
        Damage::unless(job.id == context.job, "it is another job's")?;
        Packer::new(
            packed,
            &job.model.ok_or_else(|| Damage::new("it has no model"))?,
        )
    };
    let name = generation.job();
    (invocation.output.fetch(&name, 0..END, parse).await).map_err(store_stop)
}
