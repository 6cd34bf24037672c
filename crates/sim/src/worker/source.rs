//! Reading an intermediate.

use std::ops::Range;

use skysort_core::formats::Damage;
use skysort_core::group::Group;
use skysort_core::names::{GroupId, Series};
use skysort_core::task::{Stop, Work};
use skysort_engine::store::{READS_OF_DAMAGE, Reader};
use skysort_engine::worker::{Intermediate, intermediate_stop};

use super::Worker;
use crate::records::{Flaws, Marker, PROBE};

/// A read that the store has begun to serve. The faults that strike its body show when it is
/// [finished](Worker::finish_read).
pub struct Opened {
    pub object: Intermediate,
    reader: Reader,
}

impl Worker<'_> {
    pub fn object(&self, series: Series, cell: u32) -> Intermediate {
        Intermediate::of_cell(self.invocation, series, cell)
    }

    /// The index of a `span` of `group`.
    pub fn span_index(&self, group: GroupId, span: &Range<u32>) -> Intermediate {
        Intermediate {
            name: self.invocation.task.context.job.span_index(group, span),
            ..self.object(Series::Merged(group), span.start)
        }
    }

    /// Object number `object` of source number `source` of `group`.
    pub fn source(&self, group: &Group, source: u32, object: u32) -> Intermediate {
        Intermediate::of_source(self.invocation.task.context.job, group, source, object)
    }

    /// Waits for the first byte of `object`.
    pub async fn open(&self, object: Intermediate) -> Result<Opened, Stop> {
        let reader = self.invocation.output.open(&object.name, PROBE, None).await;
        let reader = reader.map_err(intermediate_stop(object.series, object.cell))?;
        Ok(Opened { object, reader })
    }

    /// Reads the body. One that fails its checksum is read again before it is reported. To a merger, so
    /// does a misread run, which lacks the fingerprint that the cuts name.
    pub async fn finish_read(&self, mut opened: Opened) -> Result<Flaws, Stop> {
        let Intermediate { series, cell, .. } = opened.object;
        let checks_fingerprint = matches!(self.invocation.task.work, Work::Merge(_))
            && matches!(series, Series::Runs(_));
        for reads in 1.. {
            let body = opened.reader.read_to_end().await;
            let marker = Marker::decode(&body.map_err(intermediate_stop(series, cell))?);
            match marker.filter(|marker| !(checks_fingerprint && marker.flaws.has(Flaws::MISREAD)))
            {
                Some(marker) => {
                    self.inherit(marker.flaws);
                    return Ok(marker.flaws);
                }
                None if reads == READS_OF_DAMAGE => break,
                None => opened = self.open(opened.object).await?,
            }
        }
        Err(Stop::Repair {
            series,
            cell,
            error: Damage::new("a block fails its checksum").to_string(),
        })
    }

    /// Reads some of each of `objects`, side by side, and returns the cell and the flaws of each.
    pub async fn read_all(&self, objects: Vec<Intermediate>) -> Result<Vec<(u32, Flaws)>, Stop> {
        let read = async |object: Intermediate| {
            let cell = object.cell;
            Ok((cell, self.finish_read(self.open(object).await?).await?))
        };
        super::side_by_side(objects.into_iter().map(read)).await
    }
}
